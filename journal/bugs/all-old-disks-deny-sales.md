# all-old-disks-deny-sales

**Found by** a model's reading of this project's manual and journal. It is what [two old disks](two-old-disks-look-healthy.md) and [a forced start](start-without-on-one-old-disk.md) left. **Fixed** where a lost payment has settled.

**How it showed.** Every replica that had a write started on an old copy of its folder. The shard served at once, confirmed checkouts read 404, and a balance that had been paid out could be paid again.

**Cause.** Nothing among the nodes was newer than the copies. We had concluded that only an archive could tell, but the gateway doesn't go back either.

**Fix.** Every replica starts in doubt. Its running peers end that if the rest are too few to have committed anything alone. Otherwise its leader reads each gateway's feed to the end: see `ContinuityWatch` and `RollbackCheck`.
An intent commits before its call is sent, so one of the cluster's own rows that the shard never meant proves a loss. That row is left unread, so each later start finds it again, and nothing needs saving.

| While | The shard refuses |
| --- | --- |
| The first 2.5 s | Nothing, but all requests wait |
| A feed is still unread | Splits, and every request but [those of checkouts at other gateways](slow-feed-holds-all-payouts-after-restart.md): see `LossScreen` |
| Any shard has a proved loss | New refunds and payouts, and reads of balances and of unknown ids |
| It has one itself | Everything but the checkouts that [can safely be repeats](repeat-after-rollback-charges-twice.md) and are final or new |

**What failed.** A proved loss first halted the shard. That also stopped a cluster that is put back to a copy on purpose, as between the rounds of a drill, and kept clients from repeating their lost orders.
A model-run test then found three gaps in the milder form: [that repeat](repeat-after-rollback-charges-twice.md), [a ledger on other nodes](found-rollback-still-pays-out.md) and [a lagging leader](lagging-leader-waves-a-rollback-through.md).

We first refused only payouts and denials while a feed was unread, and only balances after a proved loss. Old statuses, balances, lists and events were still served, and a split's child denied what its parent had lost.
The screen now refuses whatever it doesn't name. A parent gives no ids away while it is still comparing.

Refusing every read first stopped a cluster for good: a gateway that isn't on record is recognized by an operation from the books, and its feed isn't read before that. Those reads now say that [any past will do](../../engine/src/main/java/pay/tessaly/engine/part/AnyPast.java).

**What has no fix.** A write that moved no money leaves no row: a hold, a refusal, an adjustment, or any change in the directory. After a return to snapshots, the nodes and the feeds are then just as after a plain power cut.
Refusing in both would make each power cut need an operator, and every checkout must end within a minute of one. A synchronous archive shows such a loss.

Two narrower fixes were weighed and not built. A file's birth time would show a copy made with `cp`, but no snapshot, and would stop a cluster whose folders were only moved. A search at the gateway before each 404 would find a lost hold, but no other write.

Two more gaps were found by reading: [open payments](old-copies-finish-open-payments.md) and [a retired gateway](retired-feed-is-skipped-after-a-restart.md).

**Cost.** After most of a shard's nodes restart, requests wait up to 2.5 s longer. While a gateway's feed is down after that, the shard serves only other gateways' checkouts. A row that another program makes under the cluster's references, just then, stops refunds and payouts until an operator accepts it.

**Test.** `RolledBackTest`, `OpenOutagesTest.andOnOneThatNoPeerDoes` and the suite `forced-loss`. `RolledBackTest.norAHoldThatLeftNoRow` is expected to fail.
