# release-comes-before-its-sale

**Found by** a model-run test of the clients.

**How it showed.** A reader from the feed's start got `funds.released` before the same checkout's `checkout.completed`.

**Cause.** The release is recorded on the seller's ledger shard, the sale on the checkout's shard, and the feed had no order across shards.

**Fix.** Before a run of releases goes out, `ReleaseOrder` looks at the next 64 unread events of their checkouts' shards, and holds the run back if a sale or an earlier refund is among them.
If still more are unread, it holds it back until the reader is 10 s past the release there. Waiting for the shard's end would starve a reader that is always behind.

**Cost.** A page with releases takes one more read of each shard concerned. For a reader that is far behind, the order needs clocks within 10 s.
All this applies only to releases before 0.5, since later ones [have their event on the checkout's shard](../release-events.md).

**Test.** `FeedOrderTest.aReleaseComesAfterItsSale`.
