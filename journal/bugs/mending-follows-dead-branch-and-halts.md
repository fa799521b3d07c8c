# mending-follows-dead-branch-and-halts

**Found by** a model-run test of [the mending of logs](damaged-logs-halt-needlessly.md), which missed this case. It was never released.

**How it showed.** A leader was cut off, and died with entries that never committed. After a power cut the three logs had holes in three places. Two shards halted in two runs of three, though every entry was on two disks.

**Cause.** A replica appended the first chain that it was offered, to its end. The dead leader's ended in overwritten entries, and the mending never took an entry back.

**Fix.** That mending was undone. [The present one](damaged-logs-halt-needlessly.md) walks back from where each log ended.

**Test.** `damaged-logs` leaves such entries on a leader.
