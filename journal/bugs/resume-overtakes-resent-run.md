# resume-overtakes-resent-run

**Found by** a model-run test of [the search for the payouts of runs](overdue-run-repays-pending-payouts.md).

**How it showed.** A run of the lost cluster's was started again, and `recover --resume` followed within 5 s. Its pending payouts weren't booked, and a schedule's run paid all 20 sellers again.

**Cause.** A ledger shard's leader asked for the runs and schedules every 5 s, and said from its last list that nothing was left to search for.

**Fix.** It asks anew before each answer about the recovery, and gives none if it can't (`LostRuns.refresh`). The resume reads that status a second time, after it has booked, just before it lifts the pause.
A run whose request overlaps the resume's own counts as started after it. Since 0.6 that pays nothing twice, because every new payout [waits for the list of pending ones](resume-pays-beside-pending-payout.md).

We also suspected that a seller whose first sale is sent again just before the resume could be missed. A test didn't show it: the row of the lost capture had given the seller an account long before.

**Cost.** Before the resume, each `GET /v1/restore` takes two more reads for each ledger shard.

**Test.** `JustBeforeResumeTest`, for a run and for a schedule.
