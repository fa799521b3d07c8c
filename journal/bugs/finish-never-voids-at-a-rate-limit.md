# finish-never-voids-at-a-rate-limit

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** At 25 calls a second, `recover --finish` voided the first 20 of 200 lost holds again and again.

**Cause.** A call sent its 20 voids at once, and one 429 had all of them repeated.

**Fix.** A call voids for one checkout, and names the other lost ones. The command sends those one by one, so each costs two round trips to the gateway in turn.

**Test.** `UntracedTest.aLostHoldThatNobodySendsAgainIsVoided`.
