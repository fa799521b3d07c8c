# waiting-list-drops-polled-orders

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** In a gateway's outage, Waiting showed from 47 to 83 of 83 orders, with no warning.

**Cause.** The list walked the index of parked checkouts. A challenge leaves that index while it is read at the gateway,
which in an outage takes seconds.

**Fix.** From level 7, a shard first lists the idle checkouts that are awake, in the same read. A checkout that is
parked again still moves to the head of the index, and so could be missed between two pages, until
[a second fix](waiting-list-misses-between-pages.md).

**Cost.** The first read of a shard goes through its unpacked open checkouts. That wasn't timed.

**Test.** `console/test/whole-truth.js`: Waiting keeps the orders.
