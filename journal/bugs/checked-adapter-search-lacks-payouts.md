# checked-adapter-search-lacks-payouts

**Found by** a model-run test of the clients.

**How it showed.** An adapter's search showed no payouts. `check-gateway` passed it, and a payout that was made behind a stored 500 was paid again.

**Cause.** `search_lag_ms` searched only for authorizations, and a node had no witness but the search.

**Fix.** The check searches for each type of operation. A node finds such a payout by [the second witness](new-leader-trusts-lagging-search.md).

**Cost.** As for [checked-adapter-pays-twice](checked-adapter-pays-twice.md).

**Test.** `CarelessAdapterTest.theSearchIsTriedOnEveryType`, and `AbsenceTest.theFeedShowsWhatALaggingSearchMisses`.
