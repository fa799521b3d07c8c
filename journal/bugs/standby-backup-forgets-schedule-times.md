# standby-backup-forgets-schedule-times

**Found by** a model-run test of [the fix for a second restore](second-restore-repays-pending-payouts.md).

**How it showed.** A schedule's payout was pending when the cluster was lost. The restored cluster was backed up before its resume, was lost too, and was restored from that backup. Nobody sent the payout again, and the next run paid it twice.

**Cause.** A restore took the backup's own time as the start of the lost history. But a cluster that hasn't resumed may know no more than its own backup did, so the schedule's times between the two weren't searched.

**Fix.** Such a backup passes on the earlier one's time (`RestoredSettings`). The age of open calls' keys goes by it too.

**Cost.** `backup_taken_at` then shows the earlier time.

**Test.** `LostScheduleTest.norFromABackupOfAClusterThatHadNotResumed`.
