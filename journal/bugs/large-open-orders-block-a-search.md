# large-open-orders-block-a-search

**Found by** a model-run test of an earlier fix.

**How it showed.** A search with `limit=1000` over the largest orders got 503 for good.

**Cause.** A shard's answer was bounded by count alone, and passed 24 MiB.

**Fix.** A shard gives at most 200 hits in one answer, and the node asks again.

**Cost.** More round trips for a long page.

**Test.** `SearchTest.pagesGiveEachOfABusyShoppersCheckoutsOnceAndNewestFirst`.
