# refilled-folder-looks-old

**Found by** a model's reading of [the witnesses](start-without-on-one-old-disk.md), and then staged in the simulation. **Fixed.**

**How it showed.** A node was wiped and caught up while one of its witnesses was down, or had left its sample. At its next start that witness called its current folder old, and its shards waited beside a dead node.

**Cause.** A new log starts at a low position, and the witness remembered the old log's.

**Fix.** A folder that has caught up raises the position that it tells above all that any witness says it had.

**Cost.** One more number in the file `witnessed`.

**A second form,** from seed 64 of `broken-bounds`. A refilled node was current, but cleared its folder's mark only at its next tick. Another disk was wiped before that, and after a blackout the shard halted on two lost folders.
Looking every 10 ms only narrowed that window. Now a replica shows as current only once the file says that its shard has caught up. The raised position is saved with the mark, and the witnesses are asked before each ping, so no replica catches up before the mark is set.
We also tried telling that position at once. A lost folder that was put back to end a halt then looked old, as `double-loss` showed.
A refilled replica is current up to 100 ms and one small write later.

**Test.** `WaitingPeerTest.aWitnessThatMissedARefillMakesNoCurrentFolderLookOld` and `aBlackoutJustAfterARefillHaltsNoShard`.
