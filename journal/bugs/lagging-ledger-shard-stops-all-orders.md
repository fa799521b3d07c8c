# lagging-ledger-shard-stops-all-orders

**Found by** a model's run on [24 machines](../where-the-time-goes.md#more-machines). It is **fixed**.

**How it showed.** One ledger shard of twelve fell behind, and every checkout shard then refused every order. Half of the sale was refused.

**Cause.** The outbox had one bound for all ledger shards. The same mistake was in the memory: checkouts that waited for that shard could fill their share first.

**Fix.** `OutboxRoom` times one entry of each queue, and a ledger shard lags while that has waited 2 s. While only some lag, the orders, captures and refunds that need them stop at 20,000 entries, as before, or at half of the memory's share.
The others go on to 40,000 entries and the whole share. If none lags or all do, nothing has changed.

A fixed part of the bound for each ledger shard was the other option. It needs no clock, but a hot seller would fill its part in a healthy cluster, and it leaves the memory unguarded.

**Cost.** An outbox may be twice as long. Large orders for a lagging shard are refused at half of the memory. A capture or refund is refused if any leg of its order needs that shard, and an order of four legs needs a given one of twelve 29% of the time.
A healthy shard does one more check of an empty set for an order. It wasn't timed.

**Test.** `StuckLedgerShardTest`, with a small heap and a large one. Both cases fail without the rule. On real machines a lagging shard was met once with the fix, and 87% was accepted.
