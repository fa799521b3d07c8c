# distance-lengthens-the-pace

**Found by** a model's review of `PaceTest`. It is **fixed**.

**How it showed.** From 16 nodes up, a node whose relays were a steady 200 ms away gathered its messages for 10 ms at each hop, where 3 would do. No answer was wrong.

**Cause.** The pace followed the pings' whole round trip, and so took distance for a queue.

**Fix.** Each relay's least round trip counts as distance, less the 6 ms that a ping may wait for the shortest pace. So nothing changes on a quick network.

**Cost.** A queue that stands from a node's first ping on passes for distance until it first drains. That wasn't measured on a large cluster.

**Test.** `PaceTest.distanceDoesNotLengthenItButAQueueOnTheWayDoes`.
