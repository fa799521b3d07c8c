# The consensus library, and how it is driven

**Problem.** A node runs tens of Raft groups on a few cores, and all of it has to run in a seeded simulation.

**Options.** These are the design prototypes' figures: three JVMs of one core, 16 groups, 4 KB entries, fsync on.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.0 |
| --- | --- | --- | --- |
| Peak entries a second | 58-65,000 | 17-27,000 | 2,700-5,400 |
| Idle with 64 groups | 15 threads, 160 MB | 800, 2.4 GB | 380, 310 MB |
| Runs in one thread from a seed | yes | no | no |

We chose MicroRaft, unchanged, and read its source before writing against it. Only `cluster.raft` imports it.

**Its flush blocks.** The library calls `flush()` and then counts the entry as durable. Blocking a lane for each fsync
(276 us at the median in the prototypes, and 34 ms at worst) would stop every shard and socket on it. So our `flush()`
returns at once, and the messages wait instead: a follower's answers and all votes until its log is durable, and the
answers that a leader *receives* until the leader's own is. The second half is easy to miss. Without it a leader would
count itself while its copy was still in the page cache.

**Its snapshots are on the heap, and come by entry count.** At our rates that would be an image every few seconds. So its
snapshots are empty markers, which only trim its log in memory. Our checkpoints come by bytes of write-ahead log. When it
offers a snapshot, the follower copies the state by its own means and builds a new Raft node on top.

That also replaced one of the design's workarounds. A leader never lowers a wiped follower's match index, and the recipe
was to force an election. Here a follower that keeps failing appends copies the state, and the leader isn't disturbed.

**It can sit on an entry.** If a read's confirmation is in flight when an entry is added, the answer doesn't make it send
the entry, which waits for the next heartbeat. One round in flight, either a batch or a confirmation, avoids that. It is
also what makes batches size themselves. Where the network is far, [rounds now overlap](overlapped-rounds.md).

**Reads** ride the next round rather than trusting a lease, so that a paused or slow clock can't make one stale.

**What failed.** To spread a dead node's shards over both survivors, each slot waits its turn before it stands for
election. The first version restarted that wait on every change of term. A candidate with a short log raises the term
every 170 ms without a pre-vote, so the replicas that could win never reached their turn at 250 ms, and the shard stayed
leaderless for good. With 49 shards it struck in 5 starts of 5 on a busy machine, and it is in the `baseline` commit.
The wait now starts only when a leader is lost (4011c9c).
