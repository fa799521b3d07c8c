# refund-comes-before-earlier-release

**Found by** a model's reading of the code, while it fixed [release-comes-before-its-sale](release-comes-before-its-sale.md).

**How it showed.** In simulation, funds are released and the leg is then refunded. The feed gives the refund first. Both have the right `timestamp`.

**Cause.** The two are recorded on different shards.

**Fixed within a page.** `ReleaseOrder` moves a release ahead of its checkout's refunds on the same page that are over 10 s later. That holds nothing back, so it can't stop the feed.
Without that margin [it jumped earlier refunds](release-jumps-an-earlier-refund.md).

**It is open across pages, and within 10 s.** We worked a fix through on paper, and didn't build it. The refund would wait for its seller's ledger shard, as a release waits for its checkout's.
Nothing records whether a refund knew of the release, so only their times can order them, and those come from two clocks. Take a checkout shard with the refund of A and then the sale of B, and a ledger shard
with the release of B and then that of A. If the ledger's clock is behind, A's release is dated before A's refund, and each shard's first event waits for the other's second. The feed would stop there for good,
which is worse than this order. A sound fix has each refund read the ledger before it ends, so that refunds stop whenever a ledger shard does.

Right clocks don't rule that out. B's funds may be released while its other leg waits for another ledger shard, so that A is released and refunded before B's sale has its event.
No merge of the two histories then keeps both orders, and a cursor has only one position for each.

**Cost.** None.

**Test.** `FeedOrderTest.aRefundComesAfterAMuchEarlierRelease`. `alsoIfItIsSoonAfter` and `alsoIfAPageEndsBetweenThem` are expected to fail.
