# restore-posts-a-failed-remittance

**Found by** a model-run test of the fixes to the restore. It also found the opposite: a posted remittance got 503, and then failed, since a capture's late failure had taken its tax back.

**How it showed.** A remittance had failed, and a later one was posted. After a restore both were sent again, as the manual then said, and their outcomes were swapped.

**Cause.** The first fix of [restore-fails-a-posted-remittance](restore-fails-a-posted-remittance.md) judged each by the balance after all lost sales. The gateway has no record of remittances, so nothing in the cluster can tell which had failed.

**Fix, cost and test** are in that file: finance says which were posted, by repeating only those.
