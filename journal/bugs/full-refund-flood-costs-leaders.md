# full-refund-flood-costs-leaders

**Found by** a model-run test of overload, on real processes.

**How it showed.** Three one-core nodes sold 500 orders a second, and a job offered 2,000 full refunds a second of carts with 50 legs. Only 24 to 30% of the checkouts were accepted, and up to seven shards had no leader.

**Cause.** [A node's shares](refund-flood-shuts-checkouts-out.md) and a leader's batches count commands, and this one command makes 50 sagas. The least batch of 256 was 12,800 refunds in one turn, which took up to 486 ms.
Each part also reserved 1 KB of the shard's memory, though it has the request's metadata.

**Fix.** A leader takes no further full refund of several legs while those that await their commit will make 256 refunds beyond one each. That bounds the turn, and the flood slows as soon as commits do. Each part reserves memory for its note.

In one run of the same load, every checkout was accepted, with 356 ms at p99, and so were 327 of the job's calls a second. No shard lost its leader.

**Passed over.** Having the router ask again, as it does for a gateway's slow start, would turn each refusal into dozens of requests. Weighing the write at the node needs the order, which only the leader has.

**Cost.** Of a burst of the largest full refunds, a shard takes six at a time, and the rest get 429.

**Test.** `FullRefundFloodTest`.
