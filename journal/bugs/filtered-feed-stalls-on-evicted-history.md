# filtered-feed-stalls-on-evicted-history

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A feed with `types` never got past evicted history.

**Cause.** Its scan started again at each miss, and needed more pages than the cache keeps. A search of 512 records
could do the same.

**Fix.** After 512 KiB a miss ends the page, and a search reads 100 evicted records for one answer. Ending the page at
any miss was tried first, and gave other pages than local history does for a small cluster.

**Test.** `EventPageTest` and `SearchTest.aPageNeedsNoMoreEvictedCheckoutsThanTheCacheKeeps`.
