# schedule-repays-pending-payouts-after-restore

**Found by** a model's reading of the recovery's code.

**How it showed.** A schedule's run began after the backup, and its payouts were still pending when the cluster was lost. The schedule's next time passed before the promotion. The restored cluster's run had another id, and paid every seller again.

**Cause.** A run gives way only to payouts under its own id, which names the schedule's latest time.

**Fix.** Before the resume, each ledger shard searches for its sellers' payouts under the ids of each active schedule's times since the backup, and books those that it finds (`LostRuns`).
At first it stopped at the latest time at which anybody had a payout, which [was wrong](second-restore-repays-pending-payouts.md).

Making a run for each missed time was the first idea. It fails in any order: a seller who had no payout under one id is paid there what is pending under another.

A schedule that is stopped again isn't searched for, since nothing lists stopped schedules. That is also the way out of a search that takes too long. The search is only a net: pending payouts must still be [sent again](resume-pays-beside-pending-payout.md).

**Cost.** With a schedule, the resume waits for a search for each seller and each of its times since the backup. That wasn't timed with many sellers.

**Test.** `LostScheduleTest`.
