# repeat-after-rollback-charges-twice

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed.**

**How it showed.** After a rollback was found, ten lost orders were repeated. With expired keys all ten shoppers were charged again. Orders that had been reversed read `completed`. A restart then cleared the alarm.

**Cause.** We had taken the old key to make any repeat harmless. But an expired key charges anew, and a live one replays a capture that has since been undone. A reversal's row also counted as known once its checkout was.

**Fix.** A broken shard reads the feed to its end, and refuses each id that has any row but a capture. It refuses all checkouts if its folders are older than half the keys' lifetime, or if a repeat could go to another gateway. A reversal that the checkout never began now proves a loss.

**Cost.** Such a shard takes no checkouts at all until an operator acts, unless the copies are fresh.

**Test.** `RolledBackTest.aLostOrderIsTakenAgainOnlyIfItsKeysWillReplayAllThatHappened`.
