# hidden-cancel-blocks-step-5

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** A cancel that was hidden in the backup got 504 until the resume, which waits for its answer.

**Cause.** No void leaves before the resume.

**Fix.** Until then the leader [shows every undoing at once](restore-completes-unvoided-cancel.md).

**Test.** `UntracedTest.aRestoredClusterConfirmsACancelWithoutItsVoidOnlyUntilTheResume`.
