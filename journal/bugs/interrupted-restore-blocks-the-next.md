# interrupted-restore-blocks-the-next

**Found by** a model-run test on real processes.

**How it showed.** After SIGTERM, the same `restore` refused its own partial folder.

**Cause.** Nothing told that folder from a user's.

**Fix.** The folder has a mark, and a marked one is replaced.

**Test.** `RestoreTest.anInterruptedOneCanBeRepeated`.
