# resent-payout-waits-for-operator

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The id of a lost payout that was still pending was sent with another amount. If the leader crashed then, the new payout stayed open for an operator.

**Cause.** The payout was saved before its terms were compared, and the next leader couldn't tell whose the operation was.

**Fix.** Terms are compared before anything is saved, and another amount gets 409 `id_reused`. So until `--finish` every new refund and payout is searched for first.

**Test.** The suite `early-resend`; the planted bug `reuse-lost-id`.

A payout run's own payouts don't pass that comparison. One that reuses the id of a pending payout that nobody sent again is still declined by its leader, or left to an operator after a crash.
