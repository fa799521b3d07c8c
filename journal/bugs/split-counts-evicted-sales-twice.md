# split-counts-evicted-sales-twice

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A shard split while evicted sales waited for their rows. `reconcile` showed 19,335,000 for a true
18,000,000, for good.

**Cause.** The parent kept every waiting record whose value it couldn't read, so both halves matched the child's.

**Fix.** The record's key told its owner. Keys are evicted too from 0.7 on, so the parent fetches such records before it
takes any row. Totals that are already too high aren't mended.

**Test.** `TroubledStoreTest.aSplitLeavesEachEvictedSaleWaitingInOneShard`.
