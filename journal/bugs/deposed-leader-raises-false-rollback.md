# deposed-leader-raises-false-rollback

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed.**

**How it showed.** All nodes restarted on their current folders. Their disks then stalled, and two were cut off from three. The cluster reported a rollback, and refused refunds, payouts and balances for good.

**Cause.** A leader that had been deposed unawares still got the feed. It knew nothing of its successor's captures, and took them for lost ones.

**Fix.** A row counts against a shard only if a majority has confirmed its leader since the row was read.

**Cost.** A real loss is reported half a second later. Nothing is served meanwhile that wasn't before.

**Test.** `RolledBackTest.aDeposedLeaderTakesNoSaleOfItsSuccessorForALoss`.
