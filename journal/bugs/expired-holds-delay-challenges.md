# expired-holds-delay-challenges

**Fixed** from level `V0_4`. **Found by** a model's reading of the code, while fixing [pending-voids-stop-all-deadlines](pending-voids-stop-all-deadlines.md).

**How it showed.** Over 10,000 holds of one shard expired faster than the gateway could void them, or 50,000 of their voids stayed pending. Until the excess was voided, that shard's challenges weren't timed out and its unreported passes weren't found. Likewise, 1,000 unread challenges stopped the expiry of holds.

**Cause.** Holds and challenges shared one index of deadlines, which is woken in order, and what is awake takes memory.

**What failed.** A higher cap only moved the trigger. Parking a hold again returns it to the index's head. A list of shoppers in the leader's memory would be lost with the leader.

**Fix.** Challenges have an index of their own, and a command that wakes it. Holds stop waking at 60,000 expired checkouts in memory at most, and challenges at 80,000, so holds can't take their room. The handover needed no change: a split's child builds both indexes from the records that it copies. A challenge that was parked before the upgrade moves at its next read.

**Cost.** A shard's image has a second index. Memory still needs a bound: once 20,000 to 80,000 of a shard's challenges have expired and the gateway ends none of their voids, later ones wait.

**Tests.** `StuckPaymentsTest.overTenThousandHoldsThatWaitForTheirVoidsStopNoDeadline`, and `ParkedSagasTest`, which crosses the upgrade.
