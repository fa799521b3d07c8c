# two-old-disks-look-healthy

**Found by** a model's reading of this project's manual and journal. **Fixed with an archive.** Without one it is partly fixed, and the rest has no fix.

**How it showed.** Two replicas of three, or three of five, start on old copies of their folders, or on folders from one drill. Confirmed writes are then lost with no sign.

**Cause.** An old disk can't tell that it is old. It needs the word of a peer that isn't, and skips that peer if the other old disk says that it is out.

**Fix.**

- A replica that starts waits 1 s even for a peer that is out. If that peer is up, its log is the floor and nothing is lost.
- Nodes that have only just started yield to a node with another history that has been serving, even if they agree with each other (`LineageCheck`). So a drill's folders no longer outvote the real one.
- A replica that is told that it is out compares its lineage with the leader's (`ForkWatch`). If the others have gone on from older data, it logs that writes are lost and sets its copy aside, where it used to rejoin with another history.

**What has no fix.** Let X be silent. In one history A and B stop at noon with X out, and start again. In another they ran on with X, and are both put back to noon. Their disks and all their messages are the same
in both, so a rule that serves in the first loses writes in the second. A rule that waits in both would believe only a running replica's word that X is out. Every blackout beside a dead node would then need an operator, though `dead-peer` demands that it doesn't, and `start-without` would lose the same writes. With `start-without` one old copy is enough, for [the same reason](majority-waits-for-operator.md).
Only something outside the folders that can't go back, such as a counter in hardware, could tell them apart.

**Cost.** A restart beside a node that is out takes 1 s longer. If a node with the wrong history has been serving and all the others restart, they wait until it is stopped and they are restarted. One more flag between nodes, from the level of 0.4 on.

**Test.** `old-disks` and `five-old-disks`, with the planted `absent-peer-unheard`, `drill-outvotes` and `fork-unseen`. `OpenOutagesTest.twoOldDisksLoseNothingWhileTheThirdNodeIsSilent` is expected to fail.

**With an archive it is gone,** since the store is such a thing that can't go back. A replica that starts beside no running peer takes [the archive's end as a floor](../restoring-the-archive.md#old-disks), so the old disks elect nobody. They catch up once X is heard,
and otherwise a restore has everything. That holds for copies that are newer than the last base too. The directory gives up asking after 10 s, so its own old copies still pass if the store is down just then.
The tests are `ArchiveFloorTest` and the suite `archived-old-disks`, with the planted `old-disks-unchecked`.
