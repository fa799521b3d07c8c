# majority-waits-for-operator

**Found by** a model's reading of this project's manual and journal. **Partly fixed.** Without a synchronous archive, the rest has no fix that keeps every commit.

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

**What failed without an archive.** We let a majority skip a peer that had been silent for 15 s. Two of three then served after a blackout. In the first row's other history a confirmed hold read 404, even once the node that had it was back.
The gateway's feed has no row for a hold, so nothing else could have told.

Since 0.6 a blackout beside a node that is already out [waits too](two-old-disks-look-healthy.md), unless there is a synchronous archive.

**What failed with such an archive.** It has all that was confirmed, so we let a majority that reaches its end skip any silent peer. That gave a shard two leaders in its first test.
X may be alive beside A, while a copy of A starts beside B. On an idle shard the copy reaches the archive's end, and both pairs go on. The change was undone.

A fence in the store would stop X from confirming more, but not its uploads that are on their way. The archive takes every upload to be of one committed history, so those could mix two.
Keeping them apart takes a new epoch of the archive. Only the directory can begin one, and it is waiting too, with no archive that has all of its commits. `restore --take-over` does both steps, on an operator's word. A take-over that starts by itself was not built.

**Cost.** None.

**Test.** `cut-moves` has the late old host. `OpenOutagesTest.twoOfThreeServeAfterABlackout` is expected to fail, and `butNotIfOneOfThemLacksWhatItConfirmedWithTheThird` is the other history. `NamesakeTest.reachingTheArchivesEndLetsNoCloneSkipASilentPeer` fails with the change that was undone.
