# refund-flood-shuts-checkouts-out

**Found by** a model-run test of overload.

**How it showed.** Beside 20,000 refunds a second, three one-core nodes accepted a tenth of a sale of 2,000 checkouts a second, and shards lost their leaders.

**Cause.** Only checkouts, attempts and captures were admitted at the node that was asked. Every other write went to its shard unasked. A flood made the shard slow, and the only work that then got refused was the sale.

**Fix.** `Exchange.commit` admits the first command of every request of a shop or of finance, so a new route can't forget to. Refunds, payouts and cancels are asked before their bodies are read, as checkouts are. Each route has its own share of a shard's queue, and none is refused while another has more in it. A full outbox no longer refuses cancels, which make no entry. An admin's writes, a gateway's callbacks and approved requests are never refused at the node.

In three runs of the same load, 94 to 99% of the checkouts were accepted, and 32 to 60% of the refunds. In two of them the slowest 1% of the accepted refunds took 3.5 s, which wasn't traced. Beside as many payouts to one seller, all checkouts were accepted.

**Cost.** A checkout looks its share up in a small map. A burst of refunds or cancels gets 429 beyond about a quarter of a second's work for its shard, where it used to wait.

**Test.** The simulation's `job-floods` suite floods five routes in turn, and expects the node to refuse the excess and to take a checkout and a cancel behind it. `QueueShareTest` covers the shares.
