# rebuild-stalls-payments

**Found by** a model's reading of this project's manual and journal. It is **open**, and **no test shows it**.

**How it showed.** [Once](../moves.md), while a wiped node copied 21 GB under a sale of 2,000 a second, all payments stood for 2 s and 1,847 submits were refused. The audit was clean. It didn't recur with a probe on the disk.

**Cause.** Unknown. All the nodes shared one machine and one disk, and a wiped node's copy isn't paced. With one replica of three rebuilding, every commit needs both of the others, so a pause of either, or of that disk, stops every shard. That is a guess.

**What we tried.** Three simulated nodes sold 100 a second, and one was wiped after 25 s. In three seeds nothing was refused, and the longest time without an accepted checkout was 90 ms.
Its history was tiny, and simulated nodes share no disk, so this shows only that the protocol has no such pause of its own. We didn't repeat the run of 21 GB. A test that stalled the disks itself would show nothing about this bug, so there is none.

**What to do.** Give each node a disk of its own, and repeat refused requests, as the clients do.
