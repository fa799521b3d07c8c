# An unfunded seller still stopped later runs, if another shard's money was pending

**Found by** a model-run test of [the fix for unfunded sellers](unfunded-seller-stops-later-runs.md), on real processes. No release had it. **Fixed.**

**How it showed.** One seller's card sale was pending at Stripe, and a seller on another ledger shard had sold by gift card. The run waited for the second without end, and the next run paid nobody.

**Cause.** Each shard counted on the same pending money, and a postponed seller was never judged again.

**Fix.** Postponed sellers are judged again at each fresh reading of the provider's balance.

**Test.** The tester's script, with two ledger shards. `WaitingRunTest.aRunDoesNotWaitForMoneyThatIsNotOnItsWay` has the case of one.
