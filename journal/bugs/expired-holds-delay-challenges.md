# expired-holds-delay-challenges

**Open.** **Found by** a model's reading of the code, while fixing [pending-voids-stop-all-deadlines](pending-voids-stop-all-deadlines.md).

**How it shows.** Over 10,000 holds of one shard expire faster than the gateway can void them, or 50,000 voids stay pending there. Until the excess is voided, that shard's challenges aren't timed out and its unreported passes aren't found. Callbacks, `resume` and `cancel` still work, and a late pass is still not charged.

**Cause.** Holds and challenges share one index of deadlines, which is woken in order, and what is awake takes memory.

**What was tried.** The cap was raised from 1,000 and split, and expired holds got a tenth of the gateway's rate. Parking a hold again doesn't help, since it returns to the index's head. A list of shoppers in the leader's memory would be lost with the leader. The fix is a second index, which changes the stored form and the split's handover. It wasn't built.

**Test.** `StuckPaymentsTest.overTenThousandHoldsThatWaitForTheirVoidsStopNoDeadline`, which is expected to fail.
