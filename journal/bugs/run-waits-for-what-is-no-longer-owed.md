# At Stripe, every run waited for an amount that was no longer owed

**Found by** a model-run test of the fix for [runs that wait for later sales](run-waits-for-later-sales.md), on real processes. No release has it.

**How it showed.** A run passed a seller whose sale of 500,000 was still pending. The sale was refunded. The run went on waiting for that amount, and each later run left it aside and paid nobody.

**Cause.** The amount was saved so that later sales couldn't raise it. Nothing lowered it either, and no step ran until it fitted.

**Fix.** Each step lowers the saved amounts to what the run would pay now, and ends the wait of a seller who is owed nothing, or is held. Each reading of the provider's balance is followed by one step.
Working the amounts out at each of the leader's ticks was ruled out, since 10,000 accounts may each need a read of the disk.

**Cost.** Readings are up to ten minutes apart once a run has waited long, and an outdated amount stays that long.

**Test.** `WaitingRunTest.aRunDoesNotWaitForWhatItWouldNoLongerPay`.
