# settle-fails-a-payout-that-showed-up

**Found by** a model-run test of leads from reading the code.

**How it showed.** An operator ran `stuck settle --failed`. During its wait the gateway made the payout and put it in the feed, while its search answered 503. The payout read `failed`, and the seller could be paid again.

**Cause.** After the operator's word, any look-up ended the call, answered or not.

**Fix.** The look-up must be answered, and [the second witness](new-leader-trusts-lagging-search.md) must lack the reference.

**Cost.** The command doesn't finish while the search is down.

**Test.** `AbsenceTest.anOperatorsWordDoesNotFailAPayoutThatTheFeedShows` and `anOperatorsWordWaitsForASearchThatIsAnswered`.
