# unmounted-spare-takes-the-copies

**Found by** a model that read the code, and shown in the simulation. Release 0.7.0 has it.

**How it showed.** With an empty folder in the spare's place, as at the mount point of a missing volume, nodes wrote second copies into it, read them back, and evicted.

**Cause.** Only the archive's store was checked for the object that is written when a store is named.

**Fix.** `MountedSpare` looks for that object, under any ancestor's id, before each call that makes or checks a second copy. Eviction stops without it, and once anything is evicted the status says why. A bucket has no mount point, so one that was emptied is still filled by itself.

**Cost.** One small read for each such call. A folder that was really emptied must be named again with `keep-local --spare`.

**Test.** `EitherStoreTest.anEmptyMountPointTakesNoSecondCopies`.
