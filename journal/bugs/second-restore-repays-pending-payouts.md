# second-restore-repays-pending-payouts

**Found by** a model-run test of the fixes to restores. It is **open**, and has no test of its own.

**How it shows.** A cluster is restored, resumed, lost again and restored from the same backup. A schedule's pending payouts aren't sent again, and 280 of 400 sellers are paid twice.

**Cause.** `LostRuns` stops at the latest time at which anybody had a payout, as a run starts only once the one before has none pending. A restored cluster starts runs beside the payouts that it has found.

**What we did.** The manual had exempted those payouts from being sent again, and no longer does. That leaves a form of [resume-pays-beside-pending-payout](resume-pays-beside-pending-payout.md).
No change to the search has been tried. It could go back to the backup's last run whatever it finds.
