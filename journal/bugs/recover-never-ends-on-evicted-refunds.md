# recover-never-ends-on-evicted-refunds

**Found by** a model-run test on real processes.

**How it showed.** With 400 lost refunds of evicted orders, `recover` failed every time.

**Cause.** The list of losses read each refund's checkout only to see that it exists. Each miss fetched one page and began the list again.

**Fix.** The list looks only at the index, which is local. The checkouts are then fetched side by side, 100 at a time, which is within a shard's limit on fetches.

**Test.** The story `manyAreFetchedAtOnce` of `eviction-stories`.
