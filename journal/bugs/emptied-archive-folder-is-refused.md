# emptied-archive-folder-is-refused

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** An empty volume at the old path was refused, so payouts stayed stopped.

**Cause.** A node never made a folder twice.

**Fix.** The check of a new archive lets it. Doing so at any failed write would have sent confirmed payments into the
mount point of a lost volume.

**Test.** `FolderStoreTest.aNewArchiveMayBeginInAnEmptiedFolder`.
