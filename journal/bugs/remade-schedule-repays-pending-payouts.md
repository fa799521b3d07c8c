# remade-schedule-repays-pending-payouts

**Found by** a model-run test of [the search for a schedule's payouts](schedule-repays-pending-payouts-after-restore.md).

**How it showed.** A schedule without `first_at` was made after the backup, and its run's payout stayed pending. The operator made the schedule again, and didn't send the payout again, as the manual allowed for an active schedule. The next run paid it again.

**Cause.** Such a schedule counts from the moment that it is made, which only the lost log had. So the same request made a schedule with other times, and the search went by those. The manual's exemption came with that search, and was wrong.

**Fix.** The exemption is gone. That alone left the repeated request to succeed and do the wrong thing. So until the resume, a restored cluster refuses a new schedule that has no `first_at`, and asks for the old first time. With that the search finds the payouts.
A schedule that is in the backup can still be repeated as it was.

Two ways to do without the old time were weighed, and neither was built. The lost ids could name any second since the backup, which is 3,600 searches for each seller and hour.
Or the default times could follow from the request alone, but the first run is promised for one interval from now, and is named after that time.

**What is left.** An operator who gives another time, or makes the schedule only after the resume, and who doesn't send its pending payouts again either, meets [the payout that nobody names](resume-pays-beside-pending-payout.md).

**Cost.** Before the resume, a schedule that is really new needs a `first_at` too.

**Test.** `LostScheduleTest.aScheduleThatIsMadeAgainIsSearchedForAtItsOldTimes`.
