# recover-books-nothing-after-finish

**Found by** a model-run test of the operator's tools.

**How it showed.** A lost payout was still pending at `recover --finish`, and was paid later. The manual said that `recover` books it, but the command exited 1, and the money stayed payable.

**Cause.** The manual's. `recover` works only until the restore is finished, and a bank can take days.

**Fix.** The manual now says to resolve the payout's break as `seller` then, which put the balance right in both of the test's runs. No code changed.

**Test.** `PausedRecoveryTest.afterTheFinishItsBreakIsChargedToTheSeller`.
