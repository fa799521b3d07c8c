# start-without-on-one-old-disk

**Found by** a model's reading of this project's manual. **Fixed,** where a peer or a gateway knows better.

**How it shows.** A and X commit while B is cut off. X dies, and A restarts on an older copy of its folder. After `cluster start-without X`, those writes are gone, with no halt and no pause.

**Cause.** An old folder can't tell that it is old, and B's log doesn't show it, since A may only have lagged.

**Fix.** Each node tells a few peers, twice a second, how far its write-ahead log is synced. They save that, and tell it when it starts: see `FolderWitness`. Once a peer is given up, a folder that is known to be old counts as a lost one.
So the shard halts. It goes on with all its writes if X returns, and otherwise only by `--accept-data-loss`, which pauses intake.

We didn't count such a folder as lost in every start. Two old disks beside a current one would then halt, where they now catch up. Nor does every forced start pause intake: that saves no write, and nearly all are harmless.

**What has no fix among the nodes.** B may have heard nothing of A since the copy was made, or have lost its last two seconds in a power cut. A and B then have the very disks that they would have if X and A had died as B was cut off.
In that history the command must work, since nothing else brings the shard back. A synchronous archive tells the two apart. So does the gateway's feed if a lost write moved money, and a forced start [is compared with it](all-old-disks-deny-sales.md).

A copy of the files, unlike a snapshot of the volume, now [breaks its seal](../copied-folders.md), and halts the shard whatever B remembers.

**Cost.** One small file, written at most once a second, and one more message with each ping. A forced start on a known old copy now halts even if nothing was lost.

**Test.** `OpenOutagesTest.aForcedStartHaltsOnAFolderThatAPeerKnowsToBeOld` and `andOnOneThatNoPeerDoes`.
