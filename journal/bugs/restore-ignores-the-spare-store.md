# restore-ignores-the-spare-store

**Found by** a model-run test on real processes. **Fixed, and never released.**

**How it showed.** With a second store, the loss of one evicted segment failed every restore. Without one, the restore worked.

**Cause.** A restore looked for second copies only in the archive's store.

**Fix.** It asks the second store for what the archive lacks or has damaged, and for nothing else, so a second store that is down holds up no other restore.

**Test.** `EvictedCopiesTest.aRestoreReadsTheSecondStore` and `butNeedsItOnlyThen`.
