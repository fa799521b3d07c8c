# due-release-comes-before-its-sale

**Found by** a model-run test of the fixes to the event feed.

**How it showed.** A leg's `payable_at` has passed when it is sold. A reader that follows the feed closely got its `funds.released` before its `checkout.completed`.

**Cause.** The ledger releases such funds as it posts the sale, which is before the checkout's shard has saved the completion. So the fix of [release-comes-before-its-sale](release-comes-before-its-sale.md) found no event to wait for.

**Fix.** `ReleaseOrder` first reads each release's checkout, and holds the run back while that leg is being posted. Looking only at releases that came soon after their sale would miss a completion that a change of leader delays.

**Cost.** A page takes one more read for each release in it.

**Test.** `FeedOrderTest.aReleaseThatIsDueAtOnceComesAfterItsSale`.
