# default-profile-promises-bounds

**Found by** a model's reading of this project's manual.

**How it showed.** Nodes without a profile relied on time bounds even at an adapter that closes keys. A payout whose request was held up for 100 s, while keys lasted 20 s, was paid twice.

**Cause.** Only the profile could switch the call on.

**Fix.** Such nodes close a key that no payment can have (`ClosingTrial`). A yes is kept in the cluster's settings for that address, so neither a stray 404 nor a start in an outage weakens the proof. A profile overrides it. `check-gateway` makes the same trial.

An adapter without the call is still taken to keep the protocol's bounds. [Waiting instead](two-broken-bounds-pay-twice.md) was built, and left payments open for good.

**Cost.** That of [closing keys](../closed-keys.md), and one request at each start and every ten minutes where the call is missing. A call whose closings are refused [goes by the bounds](found-closing-strands-payments-on-422.md).

**Since 0.7.** The gateway [states its profile](../stated-account.md), so the trial is gone.

**Test.** `StatedClosingTest`, and the suites `stated-closing-faults` and `stated-closing-upgrade`.
