# refund-comes-before-earlier-release

**Found by** a model's reading of the code, while it fixed [release-comes-before-its-sale](release-comes-before-its-sale.md).

**How it showed.** In simulation, funds are released and the leg is then refunded. The feed gives the refund first. Both have the right `timestamp`.

**Cause.** The two were recorded on different shards.

**First fix.** `ReleaseOrder` moves a release ahead of its checkout's refunds on the same page that are over 10 s later. Without that margin [it jumped earlier refunds](release-jumps-an-earlier-refund.md).
We then held the rest to be impossible, and for a merge of two histories it is. B's funds may be released while its other leg waits for another ledger shard, so that A is released and refunded before B's sale has its event.
No merge keeps both orders.

**Fix.** There is nothing to merge if [the release's event is on the checkout's shard](../release-events.md). That waits for the level of 0.5, and older releases keep the first fix.
For those it is **open**. Their histories hold no order between the two but that of two clocks, so waiting shows nothing, and refusing would withhold the events for good.
`FeedOrderTest.aReleaseFromBefore05ComesBeforeARefundSoonAfter` is expected to fail.

**Cost.** See that page.

**Test.** `FeedOrderTest.alsoIfItIsSoonAfter`, `alsoIfAPageEndsBetweenThem` and `aRefundComesAfterAReleaseByTime`. The suite `pending` finds the planted bugs `release-told-twice` and `release-dropped-unheard`.
