# restored-void-counts-as-failing

**Found by** a model-run test of the fix of [declined-undoing-raises-no-alert](declined-undoing-raises-no-alert.md), which caused it.

**How it showed.** After a restore, five voids that were merely pending counted in `failing_undoings`.

**Cause.** A restored checkout skips the eight keys that the lost cluster may have used, so its first void is attempt 9. The gauge took that for eight failures.

**Fix.** It counts from attempt 10, which nothing reaches without a failure.

**Cost.** Any other void or reversal counts one failure later. A restored one counts from its first, but the alert waits five minutes.

**Test.** `RestoredHoldsTest.aFirstVoidThatWaitsIsNotCountedAsFailing`.
