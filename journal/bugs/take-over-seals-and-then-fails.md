# take-over-seals-and-then-fails

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** With a symbolic link as `--into`, a take-over stopped the cluster and then failed.

**Cause.** The folders were renamed onto the link.

**Fix.** The link is followed. Before the seal, the command also refuses a mount point, two nodes with one address, and
shards that disagree, which costs one more reading of the newest objects. It doesn't check free space.

**Test.** `RestoreTest.aLinkToAnEmptyFolderIsFilled`.
