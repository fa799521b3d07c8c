# second-restore-repays-pending-payouts

**Found by** a model-run test of the fixes to restores.

**How it showed.** A cluster was restored, resumed, lost again and restored from the same backup. A schedule's pending payouts weren't sent again, and 280 of 400 sellers were paid twice.

**Cause.** `LostRuns` stopped at the latest time at which anybody had a payout, as a run starts only once the one before has none pending. A restored cluster starts runs beside the payouts that it has found.

**Fix.** The search covers each of the schedule's times since the backup, whatever it finds. That can take long, and an operator may cut it short by stopping the schedule.
So it now takes all sellers at the latest time first, where it took one seller at a time.

Holding a restored cluster's runs until the found payouts have ended would have kept the search short. It wasn't built: it proves nothing if the first restore was made by 0.3, or missed a seller whose sale wasn't sent again.

**Cost.** The resume, and so every sale, waits for a search for each seller and each time since the backup. With a backup that is a day old, a daily schedule still takes one or two a seller, but an hourly one takes 24.

**Test.** `LostScheduleTest.norAfterASecondRestoreFromTheSameBackup`, which made 798 payouts in place of 450.
The test that the search stops early asserted the mistake. Its successor demands exactly one search for each seller and time, the latest first.
