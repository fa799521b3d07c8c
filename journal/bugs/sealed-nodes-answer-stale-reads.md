# sealed-nodes-answer-stale-reads

**Found by** reading the code. **Fixed.**

**How it showed.** An old node that couldn't reach the store answered reads after a take-over.

**Cause.** Only calls to the gateway asked for the store's lease.

**Fix.** Reads do too. So 10 s into an outage of a synchronous archive's store, all reads of payments, books and
settings get 503.

**Test.** `TroubledStoreTest.aNodeThatCannotSeeTheSealAnswersNoRead`.
