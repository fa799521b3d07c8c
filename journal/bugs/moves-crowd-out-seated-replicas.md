# moves-crowd-out-seated-replicas

**Found by** a model's reading of the code, and then staged in the simulation. **Fixed.**

**How it showed.** A replica that had fallen behind couldn't copy its leader's state while three shards were moving to its node. One more crash would have stopped its shard for a whole move. Those moves also went on copying onto a disk that was nearly full.

**Cause.** All copies shared three permits, though a move's is slow on purpose. None looked at the free space.

**Fix.** Moves have permits of their own, and stop copying while less than 512 MiB is free.

**Cost.** A node may run six copies at once. A move to a disk that is too small waits for room.

**Test.** `StateCopiesTest.movesHoldUpNoCopyOfAReplicaThatHasItsSeat` and `aMoveWaitsWhileTheDiskIsNearlyFull`.
