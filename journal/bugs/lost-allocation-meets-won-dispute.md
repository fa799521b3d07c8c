# lost-allocation-meets-won-dispute

**Found by** adding won disputes to the suite `carts-restore`, which had left them out. Most seeds then failed.

**How it showed.** After a backup, finance moved a chargeback's cost to the platform, and the dispute was then won in part. The cluster was restored, and finance repeated the allocation.
It got 422, or was booked in full, so that the seller kept money that the win had given back to the platform.

**Cause.** The gateway has no trace of an allocation, and one can be repeated only once its chargeback is booked. By then the win is booked too, so the two came in the opposite order.

**Fix.** Until the resume, an allocation counts as made before the wins that were booked since the restore. The leg remembers how much of those has undone no allocation yet.

**Test.** The suite `carts-restore`, and its planted bug `lost-allocation-ignores-win`.
