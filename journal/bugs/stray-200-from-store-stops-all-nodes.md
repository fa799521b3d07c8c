# stray-200-from-store-stops-all-nodes

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A proxy's page with status 200 made every node exit.

**Cause.** Any unreadable answer in the seal's place counted as a seal.

**Fix.** It does so only if a listing names the seal too. The same page passed for a stored write and for an empty
listing. A write now needs its digest in the `ETag`, or else a listing that shows it, and a listing must say whether it
is complete.

**Test.** `TroubledStoreTest.aProxysPageIsNoSeal` and `OddBucketTest`.
