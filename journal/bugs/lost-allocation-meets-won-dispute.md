# lost-allocation-meets-won-dispute

**Found by** adding won disputes to the suite `carts-restore`, which had left them out. Most seeds then failed.

**How it showed.** After a backup, finance moved a chargeback's cost to the platform, and the dispute was then won in part. The cluster was restored, and finance repeated the allocation.
It got 422, or was booked in full, so that the seller kept money that the win had given back to the platform.

**Cause.** The gateway has no trace of an allocation, and one can be repeated only once its chargeback is booked. By then the win is booked too, so the two came in the opposite order.

**Fix.** The leg remembers how much was won since the restore and has undone no allocation yet. Release 0.5 took every repeated allocation to have come before those wins, and so undid part of one that had come after.
Since 0.6 such a repeat gets 409 `order_unknown` until it says how much was still disputed when it was first made. A flag for before or after wouldn't do, since a dispute can be won in parts.

**Cost.** Finance must look that amount up.

**Test.** `LostAllocationTest`, the suite `carts-restore`, and its planted bug `lost-allocation-ignores-win`.
