# replay-slices-stall-a-shared-disk

**Found by** `SharedDiskTest`, in one seed of 21. **Fixed.**

**How it showed.** While a restarted node replayed its log, the cluster accepted nothing for 3 s.

**Cause.** The node synced its histories one slice after another, and each sync of a log on the same device waited for a slice. No segment was being sealed or copied. The simulation runs overlapping syncs on one stack, which may have lengthened this seed's stall.

**Fix.** A slice is half as large. The longest stall of the 21 seeds fell to 0.6 s, and the median from 0.7 to 0.35.

**Test.** `SharedDiskTest`.
