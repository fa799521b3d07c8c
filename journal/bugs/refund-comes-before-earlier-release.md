# refund-comes-before-earlier-release

**Found by** a model's reading of the code, while it fixed [release-comes-before-its-sale](release-comes-before-its-sale.md).

**How it showed.** In simulation, funds are released and the leg is then refunded. The feed gives the refund first. Both have the right `timestamp`.

**Cause.** The two are recorded on different shards.

**Fix.** None yet, and none was tried. The refund would have to wait for its seller's ledger shard, as a release waits for its checkout's. Runs are held back whole, so two could then wait for
each other: pages need a position for each event first. Late facts weren't looked at.

**Cost.** None.

**Test.** `FeedOrderTest.aRefundComesAfterAnEarlierRelease`, which is expected to fail.
