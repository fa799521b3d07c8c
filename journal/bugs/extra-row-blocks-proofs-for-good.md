# extra-row-blocks-proofs-for-good

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it shows.** The feed's last row has a reference of the cluster's form, for which the gateway has no operation. A payout that meets a stored 500 then waits with `gateway_search_behind` for as long as its leader lasts. 0.3.0 didn't do that.

**Cause.** `AbsenceProof` takes the row for a canary, and a canary is awaited until the search shows it.

**Fix.** When the search misses a canary from the feed, that row's operation is read by its id, which has no lag. If the gateway doesn't know it, or gives it another reference or type, the row before it takes its place. If it exists, the wait goes on.
Dropping a canary once a newer one shows was simpler. But if the search lags for payouts and not for captures, that missed canary is the only sign of it.

**Cost.** One read for each canary from the feed that is missed.

**Test.** `AbsenceTest.aRowOfNoOperationHoldsNoProofUp` and `theRowBeforeItStillTestsTheSearch`.
