# repeat-gets-429

**Found by** a model's reading of the manual and the journal. It is **partly fixed**.

**How it showed.** In overload, the repeat of a saved checkout gets 429.

**Cause.** The node refuses before it asks the shard's leader, who alone knows a repeat.

**Fix.** A node keeps fingerprints of the orders that it has let in during the last half minute, up to 200,000 (`RecentIds`, at most 4 MiB). If it has no room for an order that it may know, it reads the checkout, and answers with it if it is the same order.
That commits nothing, so a flood of repeats costs what a flood of reads does. A client that sends each order to its owner repeats it at that node.

**Cost.** Each accepted order writes one word of that table, and each refusal reads one. In a microbenchmark with UUIDs that took 0.2 µs, and 0.35 while four threads did nothing but contend for its lock. That is about a thousandth of a checkout's CPU, so the lock stays.

**Open.** A repeat at another node still gets 429, and so do the repeats of refunds, payouts, captures and cancels. Asking the leader about every refusal [collapsed under load](../admission.md) when it was tried.
So a 429 still speaks only of its own attempt, and the Java client reports such a write as unknown. A client could say that its request is a repeat, which would be a new part of the API.

**Test.** `OpenAnswersTest` has three cases for the same node. `aRepeatGetsThroughAnOverloadAtAnotherNodeToo` is expected to fail.
