# A tick for busy reactors

## The problem

Three one-core nodes were over 90% busy at 6,000 checkouts a second, which is under half of their capacity. The [stage profile](instruments.md#capacity-and-stages) gave 110 of a checkout's 389 us to
sockets, the log, Raft and the event loop. Those are mostly the fixed costs of a read, a packet, a round and a sync. A reactor did each thing as soon as it came, so whatever time it had left went on doing them more often.

[Naps and a beat for rounds](batching.md) had failed before. A nap delays every hop of every round, and a beat for rounds alone leaves the sockets as they were.

## The options

Both ticks came every 4 ms of the cluster's time of day, which [has since become 3](calls-and-rounds.md#the-tail). Between ticks the reactor waits on a second epoll set, which has only its peers' sockets.

| Option | What waits for the tick | Packets a checkout | Of those, with Raft | Added p50 / p99, ms |
| --- | --- | --- | --- | --- |
| Hold the input (53bfe563) | HTTP, calls to shards, and their answers. Rounds start when they like | 4.1 | 2.9 | 25 / 31 |
| **Hold the rounds** (b13f0c9c, and `-DB=true` in the other) | HTTP and answers, and then all rounds | 2.7 | 1.2 | 23 / 28 |

The figures are from `scripts/simulate.sh packets-3`, with 1,000 checkouts a second on each node and free CPU, so the times are the tick's price with none of its gain. Without ticks a checkout costs 5.7 packets there. The first option is simpler, and the comparison is a little
unfair to it: a simulated loop runs held HTTP as later tasks, behind the first rounds. Its one run on real nodes met a host that was too noisy to tell.

**No output waits for a tick.** The first plan also flushed each HTTP connection once a tick. A gateway call would then have left up to a tick after its lease was checked, and needed a rule of its own.
Holding the shards' *answers* has the same effect on clients' connections, since all responses are then made in one turn, and it leaves gateway calls alone.

**A reactor that is a whole tick late holds nothing.** Without that rule, a tick with six shards of each kind carried 15,633 beside 18,433 for twelve with no tick. That pair can't part the tick from the shard count. But a saturated
loop gathers work by itself, and the tick only adds turns to each round, which admission reads as overload.

## Measured

`sale.json` on three one-core nodes. Each pair ran at the same moment on one machine, and every audit was clean. Both sides start [the log's write](log-segments.md#fewer-syncs-and-direct-writes) at the end of the turn.

At 7,000 a second with twelve shards of each kind, in us for a checkout. The nodes' CPUs waited 3.6 and 4.8 s for the host.

| | No tick | Tick |
| --- | --- | --- |
| Sockets | 54.0 | 34.1 |
| The log | 30.0 | 21.5 |
| Batching and Raft | 22.9 | 20.0 |
| Forwarding | 18.1 | 15.7 |
| Event loop | 9.5 | 7.5 |
| Cores in use | 2.70 | 2.37 |
| Added p50 / p99, ms | 45 / 174 | 55 / 199 |

Ramps, with the time that all 32 CPUs waited for the host:

| Waited | Tick, and shards of each kind | Capacity | us at 7,700 | Added p50 / p99 at 7,700 | At 13,300 |
| --- | --- | --- | --- | --- | --- |
| 3.6 s | No, 12 | 15,167 | 360 | 48 / 101 | 145 / 287 |
| | Yes, 12 | 14,700 | 306 | 47 / 98 | 131 / 303 |
| 0.5 s | Yes, 12 | 19,367 | 302 | 37 / 132 | 119 / 276 |
| | Yes, 6 | 17,033 | 278 | 29 / 56 | 128 / 287 |
| 0.7 s | No, 12 | 17,033 | 366 | 44 / 178 | 85 / 169 |
| | Yes, 6 | 17,033 | 309 | 40 / 79 | 78 / 176 |

**The tick saves 12% to 15% of the CPU at half load, and adds no capacity.** Nor does it shorten the wait. The same build carried 14,700 and 19,367 in two runs, so none of the differences in capacity counts.
It stays because it makes fewer packets and syncs, which cost more on separate machines than here. That gain hasn't been measured.

| Also tried, on a host that made the CPUs wait 106 to 132 s | us at 7,700 | Added p50 / p99 |
| --- | --- | --- |
| A tick of 2 ms, 6 shards | 329 | 51 / 123 |
| A leader's sync waits up to 1 ms for a follower's, 6 shards | 308 | 57 / 107 |
| 3 shards | 310 | 49 / 113 |
| 12 shards | 318 | 64 / 153 |

## Wrong guesses, and what is left

- I expected a tick to halve the fixed costs, and it took off a quarter. Each of a node's shards still has a round of its own in each tick, and its two peers' appends come at different moments and get a sync each.
- I expected the freed CPU to shorten the wait. A checkout now waits for about five ticks, which takes that back.
- I tried ticks for large clusters, in place of [the pace](packets.md#a-wait-that-doesnt-grow-with-the-cluster). A node there has half a checkout for each tick, and they cost 24 to 29 packets a checkout.
- Forwarding and Raft have no method over 2 us, so they were left as they are. The next step there is one round for all of a reactor's shards.
- The compiler still takes 42 to 48 us a checkout after 40 s of load, and the node that reads the settlement feed is 10% busier than the others. Each is now larger than anything that a tick could add.
