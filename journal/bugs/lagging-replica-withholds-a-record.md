# lagging-replica-withholds-a-record

**Found by** seed 3 of the suite `damaged-histories`, once other changes had shifted its timing. **Fixed.**

**How it showed.** One record was damaged on two replicas, and was never repaired. Their shard stayed down.

**Cause.** The third had the record's entry, but had restarted and no longer knew that it had committed. The others told it only of their own last entry, which it lacked. It couldn't copy their state either, because of the damage.

**Fix.** They also tell it where its next terms ended, and it applies its entries of such a term up to there.

**Cost.** Three more small messages for each try of such a repair.

**Test.** That seed, which fails without the fix.
