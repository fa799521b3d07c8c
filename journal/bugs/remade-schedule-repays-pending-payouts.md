# remade-schedule-repays-pending-payouts

**Found by** a model-run test of [the search for a schedule's payouts](schedule-repays-pending-payouts-after-restore.md).

**How it showed.** A schedule without `first_at` was made after the backup, and its run's payout stayed pending. The operator made the schedule again, and didn't send the payout again, as the manual allowed for an active schedule. The next run paid it again.

**Cause.** Such a schedule counts from the moment that it is made, which only the lost log had. So the search went by other times. The manual's exemption came with that search, and was wrong.

**Fix.** The exemption is gone: every pending payout must be sent again, and a schedule is made again with its old first time. If neither is done, this is [the payout that nobody names](resume-pays-beside-pending-payout.md), and stays open.
The lost id could name any second of an interval, so a daily schedule would take 86,400 searches for each seller.

**Cost.** None.

**Test.** `LostScheduleTest.aScheduleThatIsMadeAgainWithItsFirstTimeIsSearchedFor`. `andWithout` is expected to fail.
