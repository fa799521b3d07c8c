# early-failure-leaves-clearing-wrong

**Found by** a model-run test of the books.

**How it showed.** A pending capture, refund or payout succeeded and then failed, and the failure was heard first. The saga ended as declined, which was right. The operation's row then became a `missing_in_ledger` break, which put money into clearing that the gateway didn't have.

**Cause.** Nothing connected a row with a decline.

**Fix.** Declines are saved, as in [capture-failure-dropped-behind-slow-leg](capture-failure-dropped-behind-slow-leg.md). A row and a decline of one operation are a failure, in either order (`Failures`): the row opens no break, or its break closes as `matched`.
The failure is listed as a late fact, with no entries. This is decided when the leader's finding is applied, so a decline that commits in between isn't missed.

At first such a failure had its event too. The simulation showed a `refund.returned` for a refund that had only ever read `failed`, which would make a shop refund twice. So it has none if a saga took the decline.

**Cost.** A flag in a late fact's stored form, from the level of 0.4.

**Test.** `FactsInAnyOrderTest`, and `FailedPayoutTest` for payouts.
