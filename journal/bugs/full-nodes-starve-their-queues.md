# full-nodes-starve-their-queues

**Found by** model-run benchmarks of overload, from the hops of traced checkouts. No release has it.

**How it showed.** At twice their capacity, three nodes saved orders within a second, but reads waited for up to 40 s and then failed. On slower nodes, captures left up to half a minute late, while new orders were still accepted. With a zone down, the opening logged "the shard's queue of reads is full", and its slowest checkouts spent 5 s on the way back from the gateway.

**Cause.** [Slices](../slices.md) gave three queues a fixed part of each turn: 2 ms for reads and for calls that had waited for a lease, and 2,048 for the gateway's answers. That suits a backlog that ends. But these are fed for ever, and a full loop's turns take 50 to 300 ms, so each turn brought more than it served. Admission looks only at saves, which went on.

**Fix.** These three also get a `TurnShare`: half as long as the rest of the turn took, up to 32 ms. Other jobs don't, since a dozen take-overs on one loop would then make a turn of 400 ms.

Before, over 1% of reads failed for 45 s in one run at about twice the capacity. In the runs after it, a read's p99 was 0.4 to 0.9 s, with other orders and the optimizing compiler. The other two queues weren't measured alone, and calls can still wait for seconds if the lease stays away.

**Cost.** While such a queue is behind, a turn may be 32 ms longer for each leader of the loop.

**Test.** `SlicedQueueTest` and `BurstsTest.keepsUpWithASteadyFlowThroughLongTurns`.
