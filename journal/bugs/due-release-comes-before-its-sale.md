# due-release-comes-before-its-sale

**Found by** a model-run test of the fixes to the event feed.

**How it shows.** A leg's `payable_at` has passed when it is sold. A reader that follows the feed closely gets its `funds.released` before its `checkout.completed`.

**Cause.** Not traced. The ledger releases such funds as it posts the sale, which is before the checkout's shard has saved the completion. So the fix of [release-comes-before-its-sale](release-comes-before-its-sale.md) probably finds no event to wait for.

**It is open,** and no fix has been tried.

**Test.** `FeedOrderTest.aReleaseThatIsDueAtOnceComesAfterItsSale` is expected to fail.
