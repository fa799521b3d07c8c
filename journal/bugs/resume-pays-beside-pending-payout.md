# resume-pays-beside-pending-payout

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A payout from after the backup is still pending at the gateway, and nobody sends it again before `recover --resume`. The next payout pays that money again. An old node that starts again can pay too.

**Cause.** The gateway can be searched only by reference, and its feed has no row until the payout is paid.

**Fix.** Since 0.6, [payouts wait](../recovery.md#refusing-in-both-histories) for the provider's list of pending ones. The cluster alone can't find a payout that nobody names: its id is the client's choice, so the history with it and the one without give the same backup and the same answers to every read that a node could think of.
Waiting doesn't help, since nothing bounds how long a bank takes. [The other options](../recovery.md#when-payouts-may-resume) fail for the same reason.

Two parts were narrowed. A pending payout that *is* sent again used to get 503 for as long as the balance didn't cover it or its seller was held, and so stayed unknown. It is now booked whatever the balance.
A run that is made again [gives way](resent-payout-waits-for-operator.md) to the pending payouts under its id, and a schedule makes its last run again by itself.
The proof doesn't hold for a schedule's earlier runs, whose ids follow from the backup. [Theirs are searched for](schedule-repays-pending-payouts-after-restore.md).
It does hold for a schedule from after the backup, unless that is [made again with its old times](remade-schedule-repays-pending-payouts.md) before the resume.
And no restored node can stop an old one, so the manual's step 4 replaces the gateway's key.

**Test.** `UntracedTest.aPendingPayoutThatNobodyNamesIsNotPaidAgain` and `RecoveryTest.whatTheGatewayTookIsBookedBehindAChargeback`.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. A payout is stored before it is sent, so the restored cluster has it, and its money stays reserved. The seal stops the old nodes. `TakeOverTest.aPendingPayoutIsNotPaidAgain` shows the first, and the suite `take-over` the second.
