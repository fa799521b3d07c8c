# seal-goes-unseen-on-nfs

**Found by** a model-run test on real processes, with a shim for one rule of NFS. **Fixed.**

**How it showed.** Old nodes missed the seal and went on. The new cluster lacked a third of the confirmed checkouts.

**Cause.** NFS remembers for up to 60 s that a name was missing, and a take-over waits 15.

**Fix.** A name in a folder store counts as absent only after each folder above it was opened, which makes NFS ask
again. That costs a few calls for each miss. It was tested against models of that rule, and on no real NFS.

**Test.** `FolderStoreTest.aSealShowsAtOnceOnAMountThatRemembersMissingNames`.
