# late-failure-fails-a-posted-remittance

**Found by** a model-run test of the fixes to the restore.

**How it showed.** All tax was remitted after a backup, and a capture then failed. The restored cluster booked that failure first, so the repeated remittance got 503, and `failed` after the finish.

**Cause, fix, cost and test** are those of [restore-posts-a-failed-remittance](restore-posts-a-failed-remittance.md).
