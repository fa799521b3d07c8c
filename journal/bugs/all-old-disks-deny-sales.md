# all-old-disks-deny-sales

**Found by** a model's reading of this project's manual and journal. It is what [two old disks](two-old-disks-look-healthy.md) and [a forced start](start-without-on-one-old-disk.md) left. **Fixed** where a lost payment has settled.

**How it showed.** Every replica that had a write started on an old copy of its folder. The shard served at once, confirmed checkouts read 404, and a balance that had been paid out could be paid again.

**Cause.** Nothing among the nodes was newer than the copies. We had concluded that only an archive could tell, but the gateway doesn't go back either.

**Fix.** Every replica starts in doubt. Its running peers end that if the rest are too few to have committed anything alone. Otherwise its leader reads each gateway's feed to the end: see `ContinuityWatch` and `RollbackCheck`.
An intent commits before its call is sent, so one of the cluster's own rows that the shard never meant proves a loss. That row is left unread, so each later start finds it again, and nothing needs saving.

| While | The shard refuses |
| --- | --- |
| The first 2.5 s | Nothing, but all requests wait |
| A feed is still unread | New payouts, and reads of unknown ids |
| Any shard has a proved loss | Those, new refunds, and reads of balances |
| It has one itself | Those, and any checkout that [can't safely be a repeat](repeat-after-rollback-charges-twice.md) |

**What failed.** A proved loss first halted the shard. That also stopped a cluster that is put back to a copy on purpose, as between the rounds of a drill, and kept clients from repeating their lost orders.
A model-run test then found three gaps in the milder form: [that repeat](repeat-after-rollback-charges-twice.md), [a ledger on other nodes](found-rollback-still-pays-out.md) and [a lagging leader](lagging-leader-waves-a-rollback-through.md).

We didn't make everything wait for the feeds. One gateway's outage would then stop all others after each power cut.

**What has no fix.** A write that moved no money leaves no row: a hold, a refusal, an adjustment, or any change in the directory. The nodes and the feeds are then just as after a plain power cut.
Waiting in both would make each power cut need an operator. A synchronous archive shows such a loss.

**What is left.** While a feed is down, a shard that went back shows old balances, and takes repeats of its lost orders. After a proved loss, a payment that it knows can show an old status.

**Cost.** After most of a shard's nodes restart, requests wait up to 2.5 s longer, and payouts wait for every gateway's feed. A row that another program makes under the cluster's references, just then, stops refunds and payouts until an operator accepts it.

**Test.** `RolledBackTest`, and `OpenOutagesTest.andOnOneThatNoPeerDoes`. `RolledBackTest.norAHoldThatLeftNoRow` is expected to fail.
