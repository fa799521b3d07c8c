# resent-payout-waits-for-operator

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The id of a lost payout that was still pending was sent with another amount. If the leader crashed then, the new payout stayed open for an operator.

**Cause.** The payout was saved before its terms were compared, and the next leader couldn't tell whose the operation was.

**Fix.** Terms are compared before anything is saved, and another amount gets 409 `id_reused`. So until `--finish` every new refund and payout is searched for first.

A payout run's own payouts don't pass that comparison, since the ledger makes them. A run that was made again still had its payout declined, or left to an operator after a crash, and the next run paid the pending one's money again.
Now such a payout is held for one search. If the gateway has its id with another amount, the ledger gives the reservation back and books the gateway's payout under that id, and the run counts the seller as `id_taken`.

**Cost.** Until `--finish` each payout costs one more search. A run's payout can change its `amount` once, while it is pending.

**Test.** The suite `early-resend`; the planted bug `reuse-lost-id`; `RepeatedRunTest`.
