# large-order-readers-cost-leaders

**Found by** a model-run test on three nodes of one core. Release 0.7.0 has it too.

**How it showed.** 20,000 readers repeated `GET /v1/checkouts/ID` for orders of 50 legs with ten funding sources each. In 24 s there were 27 changes of leader, and a tenth of the small checkouts beside them got 503 or 504.

**Cause.** Single reads were bounded only by their number, which is 100,000 for a reactor. Their answers share a connection with Raft, and those that come together are written out in one turn.

**Fix.** A reactor awaits at most 4 MiB of such answers, by the mean size of its recent ones, and answers further reads with 429 (`SingleReads`). The first KiB of an answer isn't counted, so usual orders never meet this limit. A sudden flood has no answers to go by, so only 128 reads may be open beyond one for each recent answer, and the rest wait. Large answers beyond twice the limit get 429 without being decoded.

Without that slow start, the flood's first seconds still cost three leaders. With it, the same test had no change of leader, and accepted every checkout.

**Passed over.** Writing the answers out in slices would leave their bytes ahead of the heartbeats. A limit at the leader doesn't know how many shards answer the same reactor.

**Cost.** A read adds a few small objects and a mean, which we didn't time. While the limit is reached, that reactor also refuses reads of small payments, since it can't know their size.

**Left.** Reads that are already waiting for a payment's end, and the answers to repeated writes, aren't counted.

**Test.** `ReadFloodTest`.
