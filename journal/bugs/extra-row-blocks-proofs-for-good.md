# extra-row-blocks-proofs-for-good

**Found by** a model-run test of the fixes to calls in doubt and to admission.

**How it shows.** The feed's last row has a reference of the cluster's form, for which the gateway has no operation. A payout that meets a stored 500 then waits with `gateway_search_behind` for as long as its leader lasts. 0.3.0 didn't do that.

**Cause.** `AbsenceProof` takes the row for a canary, and a canary is awaited until the search shows it.

**It is open,** and no code was tried. Dropping a canary once a newer one shows would end the wait. But if the search lags for payouts and not for captures, that missed canary is the only sign of it, so money could move twice. Reading the row's operation by its id first would tell the two apart.

**Test.** `AbsenceTest.aRowOfNoOperationHoldsNoProofUp` is expected to fail.
