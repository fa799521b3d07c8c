# completed-checkout-reads-authorized

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A checkout was answered `completed`, and then its leader and most of the ledger died. Reads of it got 503, and the stuck list showed it as `authorized`.

**Cause.** A leader [showed a checkout as completed](../overlapped-commits.md#early-completions) before its own shard had committed the ledger's acknowledgement. A successor can learn that only from the ledger.

**Fix.** From level V0_4 on, `completed` is shown only once it has committed. Showing all inherited checkouts as completed would have been wrong for those that the ledger lacks. The old rules stay for a cluster that still has nodes of 0.3.

**Cost.** A client that waits for a checkout waits for one more commit. In the simulation `far-apart`, with 30 ms between nodes, the added time rose from 166 to 200 ms at the median, and from 182 to 219 ms at p99 (means of four seeds).

**Test.** The suite `lost-acknowledgement`. `inherited-outbox`, with the planted bug `serves-before-outbox`, covers a folder that 0.3 left.
