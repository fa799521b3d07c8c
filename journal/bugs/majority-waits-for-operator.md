# majority-waits-for-operator

**Found by** a model's reading of this project's manual and journal. **Partly fixed.** The rest has no fix that keeps every commit.

**How it showed.** A majority of a shard's nodes are up, and it waits for the dead one or for `start-without`.

**Fixed.** A move whose old host answers late needs no operator: see [the hand-over](power-cut-in-a-move-halts-shards.md). Nor does a node that was [only slow, or behind one bad link](bad-link-then-one-crash-stops-shards.md).

**What has no fix.** One node is silent, and the others see the same in both histories of a row. One old or empty disk is within the promises, so they must wait in both.

| Case | Harmless | Loses a commit |
| --- | --- | --- |
| A blackout, or a second crash before X is out | A restarts on its own disk | A committed with X, and restarts on an older copy |
| X was out and returns, and A is dead | X stays dead, and B restarts on A's word that it is out | B and X committed without A. B restarts on an old copy, on A's word |
| A move whose old host is gone too | It committed nothing with X alone | It did |

The second row is a choice between letting X stand in and letting a replica restart beside a dead node. We keep the restarts, which are commoner. A model of three replicas lost a commit when X could stand in, even if only running peers could excuse it.
`start-without` does make X stand in, so the command advises an empty folder for the node that it gives up.

Since 0.6 a blackout beside a node that is already out [waits too](two-old-disks-look-healthy.md), unless there is a synchronous archive.

That proof doesn't cover such an archive, which has all that was confirmed. A majority that reaches its end could go on, once X can upload nothing more. A node's lease in the store ends only by a seal of the whole cluster, so that needs a fence for one node. It wasn't built.

**Cost.** None.

**Test.** `cut-moves` has the late old host. `OpenOutagesTest.twoOfThreeServeAfterABlackout` is expected to fail.
