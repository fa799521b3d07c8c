# turning-to-owners-is-taken-for-overload

**Found by** a model-run measurement on twelve machines, which refused 14% once clients began to call the owners. **Fixed.**

**How it showed.** On one machine, twelve one-core nodes with a round trip of 30 ms took 12,000 checkouts a second from clients that called any node, and refused none. In second 16 the clients turned to the owners.
Of the checkouts from then to second 32, 49% were refused at least once, and the added time at p99 was 3,217 ms. Saves were quicker than before all the while.

**Cause.** A node has one `PendingWrites` for each shard, whose room is its own recent pace times the allowed wait. The turn gave the queue of a led shard twelve times its pace, with room for a twelfth.
The queue took that for overload, and in overload it admits only a quarter more than its pace, which it averages over 3 s. A leader that moves under such clients has the same effect, and so has a cold start.

**Fix.** `OwnerRouting` notices when the led shards get far more than an even share. The node's whole pace is then divided among them, and each other queue keeps an even share, for the calls that come when its owner fails.
Under clients that call any node, nothing changes.
In the same run after the fix, nothing was refused. Its added time says little (3,240 ms at p99), since the simulated gateway lacked CPU: that hop took 1,688 ms of the slowest checkouts' 2,488. These are single runs on a busy machine.

Dividing the pace by each queue's share of the requests was rejected unmeasured: a slow shard's refused clients come again, and would raise its share and so its wait.

**Tests.** `PendingWritesTest.workThatOnlyMovesBetweenQueuesIsNotRefused`, and `aSpikeAtTheOwnerIsStillRefused`.
