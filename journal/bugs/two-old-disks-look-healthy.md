# two-old-disks-look-healthy

**Found by** a model's reading of this project's manual and journal. **Fixed,** as long as one replica still has the writes, or there is a synchronous archive.

**How it showed.** Two replicas of three, or three of five, start on old copies of their folders, or on folders from one drill. Confirmed writes are then lost with no sign.

**Cause.** An old disk can't tell that it is old. It needs the word of a peer that isn't, and skips that peer if the other old disk says that it is out.

**Fix.**

- A replica that starts waits 1 s even for a peer that is out. If that peer is up, its log is the floor and nothing is lost.
- Nodes that have only just started yield to a node with another history that has been serving, even if they agree with each other (`LineageCheck`). So a drill's folders no longer outvote the real one.
- A replica that is told that it is out compares its lineage with the leader's (`ForkWatch`). If the others have gone on from older data, it logs that writes are lost and sets its copy aside, where it used to rejoin with another history.

- Only a running replica's word excuses a silent peer. With five replicas and one out, it takes two such words, since the other three could have taken it back behind one's back.

**What we first rejected.** Let X be silent. In one history A and B stop at noon with X out, and start again. In another they ran on with X, and are both put back to noon. Their disks and messages are the same in both.
Up to 0.5 we served in both, so that a blackout beside a dead node needed no operator. We now wait in both. An old disk can't come to vouch through another, since it does so only after it has heard every peer or a running one.

If every replica that had a write goes back, and all answer, nobody is waited for. [The gateway's feed](all-old-disks-deny-sales.md) shows that.

**Cost.** Without a synchronous archive, a blackout beside a dead node needs `start-without`, however long that node has been dead. A restart beside a node that is out takes 1 s longer. If a node with the wrong history has been serving and all the others restart, they wait until it is stopped and they are restarted.

**Test.** `old-disks` and `five-old-disks`, with the planted `starting-peer-excuses`, `fork-unseen` and `drill-outvotes`, and `OpenOutagesTest.twoOldDisksLoseNothingWhileTheThirdNodeIsSilent`.

**With an archive it is gone,** since the store is such a thing that can't go back. A replica that starts beside no running peer takes [the archive's end as a floor](../restoring-the-archive.md#old-disks), so the old disks elect nobody. They catch up once X is heard,
and otherwise a restore has everything. That holds for copies that are newer than the last base too. A store that is down [is waited for](old-directory-passes-with-archive.md).
The tests are `ArchiveFloorTest` and the suite `archived-old-disks`, with the planted `old-disks-unchecked`.
