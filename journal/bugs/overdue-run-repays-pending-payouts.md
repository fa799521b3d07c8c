# overdue-run-repays-pending-payouts

**Found by** a model-run test of [the search for a schedule's payouts](schedule-repays-pending-payouts-after-restore.md).

**How it showed.** In the backup a scheduled run had waited past its schedule's next time. It then made a payout that stayed pending, and was canceled, or its seller was held. After the restore the next run paid that money again.

**Cause.** The search went back only to the schedule's last time before the backup. An open run was left to give way by itself, which it does only for the sellers that it reaches.

**Fix.** Each run that was open in the backup, or was started by request since, is searched for too, scheduled or not, and also if it has been canceled again.

**Cost.** Before the resume, one more search for each seller and such run.

**Test.** `LostScheduleTest.norAreThoseOfARunThatWasOpenInTheBackupAndIsCanceledAgain`.
