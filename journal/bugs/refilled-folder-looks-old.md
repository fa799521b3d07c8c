# refilled-folder-looks-old

**Found by** a model's reading of [the witnesses](start-without-on-one-old-disk.md), and then staged in the simulation. **Fixed.**

**How it showed.** A node was wiped and caught up while one of its witnesses was down, or had left its sample. At its next start that witness called its current folder old, and its shards waited beside a dead node.

**Cause.** A new log starts at a low position, and the witness remembered the old log's.

**Fix.** A folder that has caught up raises the position that it tells above all that any witness says it had.

**Cost.** One more number in the file `witnessed`.

**A second form,** from seed 64 of `broken-bounds`. A refilled node was current, but cleared its folder's mark only at its next tick. Another disk was wiped before that, and after a blackout the shard halted on two lost folders.
An old folder now looks every 10 ms whether it has caught up. A halt is still possible within that time and the mark's write.

**Test.** `WaitingPeerTest.aWitnessThatMissedARefillMakesNoCurrentFolderLookOld`.
