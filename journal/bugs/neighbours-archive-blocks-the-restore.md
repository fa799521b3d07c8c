# neighbours-archive-blocks-the-restore

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** `restore --cluster` failed beside a cluster with another secret.

**Cause.** It read every cluster's placement, and stopped at the first that it couldn't.

**Fix.** An unreadable cluster is only listed. Beside one, `--cluster` is required, or the wrong secret would seal the
neighbour.

**Test.** `TroubledStoreTest.aNeighbourWithAnotherKeyDoesNoHarm`.
