# evicted-history-has-one-copy

**Found by** reading the code. **Partly fixed, and open.**

**How it showed.** If the store loses an evicted segment, its checkouts get 503 for good.

**Cause.** The store has the only copy, and nothing checked it.

**Fix.** Each leader now lists its segments every five minutes, and reads eight back. It writes again what is lost and
still local, and `archive status` names the rest.

**What is left.** There is still one copy. Evicting only what a second store or a backup has too would end that, and
wasn't built.

**Test.** `TroubledStoreTest.historyThatTheStoreSpoilsIsWrittenAgain`, `orIsReportedIfItWasEvicted`, and
`anEvictedOrderOutlivesTheLossOfOneObject`, which is expected to fail.
