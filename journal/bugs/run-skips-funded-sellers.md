# At Stripe, a run skipped sellers whose money was there

**Found by** a model-run test of [the fix for unfunded sellers](unfunded-seller-stops-later-runs.md), on real processes. No release had it. **Fixed.**

**How it showed.** With no fault, a run listed 4 of 200 sellers as `insufficient_funds`, though Stripe had twice what they were owed. After a pause it skipped 5 of 10.

**Cause.** A seller was given up by an estimate that is built to err low. It sets aside a payout that Stripe has made and not yet answered twice, and it could be older than the seller's sales.

**Fix.** A seller who doesn't fit is always postponed first, and is given up only by a reading that is newer than their wait.

**Test.** The tester's script. `WaitingRunTest.aRunDoesNotWaitForMoneyThatIsNotOnItsWay` covers only the opposite case.
