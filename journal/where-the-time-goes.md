# Where the time goes

**The questions that only separate machines can answer.** At full size, how far is a checkout's wait from the least that the hardware needs, in which hops, and what are the machines doing meanwhile?
Where does the system give out when the load, the data and the machines grow? The shapes are three servers of four cores, and the target's six of eight.

## Method

The machines were virtual, on AMD EPYC. Their packets went through tunnels on their own cores, with a round trip of at least 2 ms. **Their hosts took from 2% to half of their time, and that moved the tail more than any switch.**
The gateways and the load had machines of their own. Each column is one run.

The hops are from [the tracer](tracing.md). "Typical" is the mean of the middle tenth of checkouts, and "slowest" that of the slowest 1%. The gateway's own work is left out.
Threads' time on a CPU and in its queue is the kernel's count. Their stacks were sampled by the wall clock for 12 s, which divides the rest.

**The limit** is 18 ms. A checkout needs eight round trips in turn: the client's, two to the gateway, one to the ledger, and four commits. It also needs four syncs, which took 0.5 ms each.
[The floor](floor.md), a server that does only the unavoidable work, added about 52 ms at the median on the 3 × 4 machines, at 98 µs a checkout. Its p99 was 121 ms in one half minute, and 1,083 in the next.

## Before: 22036d64

The small cluster played `sale.json` at 25,000 a second, measured from second 30 to 60. The large one played `opening.json`, with one zone of three cut off and powered down from second 204 to 304. Both audits were clean.
Its indexes were meant to be padded, but `tpay age` ran out of memory, so **take its books as empty.**

| Typical / slowest, ms | Limit | 3 × 4 | 6 × 8: the burst of 40,000 | The plateau of 25,000 | A zone down | It returns |
| --- | --- | --- | --- | --- | --- | --- |
| The client, the node and the leader, both ways | 2 | 22 / 111 | 13 / 26 | 9 / 55 | 14 / 1,206 | 12 / 359 |
| To the gateway and back, twice | 4 | 32 / 126 | 23 / 237 | 13 / 31 | 20 / 57 | 18 / 217 |
| Waiting for four rounds to start | 0 | 31 / 115 | 31 / 70 | 15 / 42 | 42 / 182 | 30 / 347 |
| The four rounds | 10 | 38 / 86 | 41 / 79 | 22 / 56 | 60 / 279 | 42 / 420 |
| The outbox, and the ledger and back | 2 | 27 / 127 | 30 / 65 | 12 / 37 | 27 / 1,549 | 28 / 281 |
| **All** | **18** | **150 / 565** | **138 / 477** | **71 / 221** | **163 / 3,273** | **130 / 1,624** |
| Accepted | | All | All | All | All | 99.75% |

| What a thread did, in % of its time | On a CPU | Queued for one | Of those two: in sockets; in files | Stopped for the collector | Waiting for work |
| --- | --- | --- | --- | --- | --- |
| 3 × 4: a shard reactor | 38 | 24 | 7; 3 | 2 | 42 |
| A front reactor | 30 | 36 | 21; 0 | 1 | 39 |
| 6 × 8, plateau: a shard reactor | 29 | 24 | 12; 1 | 1 | 60 |
| A front reactor | 20 | 17 | 11; 0 | 1 | 72 |

The first two columns and the others are from different seconds, so a row doesn't add up to 100. The log's thread was in a sync for 25% and 39% of its time.
A small server's four cores went to the node (1.9), the tunnel and interrupts (0.7), the host (0.2) and idleness (0.5). We couldn't attribute the rest. The nodes took 227 and 595 µs a checkout.

| Why the last were last | Evidence |
| --- | --- |
| 3 × 4: **a slower machine** | One node led 62 of the slowest 68. It took 15% more CPU than the best, and lost five times as much to its host. It was the slowest in the rehearsal too |
| The burst: **its first seconds** | 127 of 132 began in its first ten seconds, under every leader. Half of their time was in the gateway's hop, which includes new connections, and the simulator's own cold code. We didn't tell those apart |
| The plateau: **a slower machine** | One node of six, which lost 1.1 cores to its host, led 126 of 238, most of them within 10 s |
| A zone down: **a fault, and then its repair** | 30 of 208 met the cut. 177 came 80 s later, while the lost replicas were being rebuilt. One node was then losing 3.5 of its cores to the host, and its shards had no third replica to go around it. Every live node also had full collections |
| It returns: **the same node** | It led 178 of 221. The refusals were a bug: [two moves passed for a restart](bugs/two-moves-pass-for-a-restart.md) |

**So the machines mostly wait, but for a CPU, and not for each other.** No hop stands out: each takes two to four times its limit on the large cluster, and four to fifteen times on the small one.

## What we tried

A run took turns of 6 s with each switch. These are the typical waits of each turn, in ms. The run on 6 × 8 with eight reactors was stopped before its audit ended, and the others' audits were clean.

| Shape and build | Switch | Turns | A reactor's queueing for a CPU, to its running |
| --- | --- | --- | --- |
| 3 × 4, 22036d64 | None, so reactors are pinned | 95; 109; 96; 85; 102 | 0.8 |
| | Not pinned | 142; 187; 159; 114; 190 | 1.4 |
| | Background threads in `SCHED_IDLE` | 105; 112; 90; 101; 123 | 0.8 |
| 3 × 4, f5032bff | None | 142; 99; 98; 109 | 0.8 |
| | Four rounds and 24 outbox batches in flight | 111; 97; 121; 109 | 0.9 |
| | Shard reactors and answers wait for no tick | 130; 93; 159; 106 | 0.8 |
| | That, with a tick of 6 ms on the fronts | 118; 88; 126; 100 | 0.7 |
| | A tick of 6 ms, with rounds overlapped | 116; 92; 133; 105 | 0.8 |
| 6 × 8, f5032bff, `sale-real.json` | None, so reactors aren't pinned | 134; 75; 111; 68; 154 | 1.1 |
| | **Pinned** | 92; 66; 111; 72; 91 | 0.6 |
| | A tick of 6 ms | 76; 87; 97; 123; 144 | 1.1 |
| | Both | 63; 85; 63; 88; 102 | 0.5 |
| The same, with four reactors in place of eight | None | 74; 106; 60; 83; 96 | 0.2 |
| | Pinned | 73; 60; 97; 71; 136 | 0.1 |

- **Pinning is the one gain,** so nodes of six and eight cores now pin too (b6fee936). [Our earlier guess](loops-on-separate-machines.md), that it hurts beside a tunnel, was wrong.
- **No change to ticks or rounds shows.** We expected overlap to halve the waits for rounds. But a round is late because its threads are, and more rounds make them later.
- Half as many reactors took a third less CPU on 6 × 8 (424 µs against 642), and 18% less on 3 × 4 (176 against 213), with no shorter wait. They would also halve what a node can carry, so the default stays.
- The full collections came from a young space of a fixed size, beside about 30 MB of live heap for each replica. It may now shrink (abe6fdcf).

## After: 1c6ab4e8

This build has the changes of [the fronts](front-cpu.md) and [the shard reactors](shard-reactors.md), pinning, and [dialling ahead](dialling-ahead.md). **Its machines were others, and worse, so the two tables don't compare builds.**
The least round trip was 3 ms, which makes the limit 26 ms. The hosts took up to 3.3 of a server's eight cores, and up to 2.6 of a tool's four. This time the indexes were padded to those of 300 million checkouts.

The zone was down from second 202 to 302, and that run's audit was clean. The 3 × 4 column is the middle one of three runs, whose audits were stopped before they had read the whole ledger.

| Typical / slowest, ms | Limit | 3 × 4 | 6 × 8: the burst of 40,000 | The plateau of 25,000 | A zone down | It returns |
| --- | --- | --- | --- | --- | --- | --- |
| The client, the node and the leader, both ways | 3 | 66 / 2,871 | 34 / 78 | 26 / 102 | 20 / 48 | 14 / 55 |
| To the gateway and back, twice | 6 | 116 / 230 | 30 / 350 | 20 / 202 | 44 / 85 | 27 / 108 |
| Waiting for four rounds to start | 0 | 130 / 243 | 21 / 67 | 15 / 74 | 41 / 184 | 19 / 98 |
| The four rounds | 14 | 164 / 269 | 50 / 111 | 41 / 153 | 89 / 308 | 48 / 173 |
| The outbox, and the ledger and back | 3 | 121 / 287 | 27 / 62 | 19 / 325 | 32 / 133 | 22 / 73 |
| **All** | **26** | **597 / 3,900** | **162 / 668** | **121 / 856** | **226 / 758** | **130 / 507** |
| Accepted | | 99.85% | All | All | All | All |

| What a thread did, in % of its time | On a CPU | Queued for one | Of those two: in sockets; in files | Stopped for the collector | Waiting for work |
| --- | --- | --- | --- | --- | --- |
| 3 × 4: a shard reactor | 48 | 23 | 7; 3 | 2 | 26 |
| A front reactor | 34 | 37 | 23; 0 | 2 | 27 |
| 6 × 8, plateau: a shard reactor | 34 | 12 | 9; 1 | 1 | 65 |
| A front reactor | 23 | 16 | 9; 0 | 1 | 72 |

- **The three small machines were full.** One or two had under 0.1 cores idle, and those led nearly all of the slowest checkouts, which were refused once and sent again. The other two runs had 371 / 3,776 and 650 / 3,872.
  The nodes took 259 to 262 µs, and the floor 114 and 116. That is 2.3 times, as before.
- We suspected the compiler's new low priority, and ran three builds in turn, twice, without audits. The median of each second's p99 for a submit was 582 and 424 ms as built, 836 and 504 with the old priority, and 627 and 500 for 22036d64. So the machines were the cause.
- **The large cluster's tail followed its hosts.** The two nodes that led most of the slowest checkouts in the burst, and on the plateau, were losing 1.5 to 3.3 cores. One node led most of those in the outage and after it.
- The outage no longer brought full collections or a held shard.
- The burst's slowest checkouts still spend half of their time in the gateway's hop, so dialling ahead didn't remove that. The simulator's cold code is the suspect that is left, and [a later run](burst-gateway-hop.md) convicted it.
- The padded indexes' effect can't be told from the hosts'. The audit took 881 s.

## What stands in the way

- **A checkout's own work.** Three nodes take 2.3 times the floor's CPU. Followers repeat 27 to 50 µs of it, and the profiles show almost nothing else above 2 µs that can be cut alone. At 25,000 a second, four such cores are then 85% full or more, and every hop queues.
- **The slowest machine.** A checkout needs about five shards' leaders and a follower of each, so one starved machine sets the p99 of all. Nothing moves leaders off a machine that is only somewhat slower, and [two attempts at that](starved-machines.md) failed.
- **Packets,** on large clusters of these machines: see below.

## More machines

**The question.** Does a node's cost for a checkout survive the fan-out of 24 machines of four cores, at 200,000 a second? That is the rate for each node that three of them carry.

**On these machines it doesn't.** Both runs played `sale.json` for 60 s at 800dc427, with 18 machines for the gateway and 14 for the load. The floor wasn't run beside them. [Earlier](floor.md), it too took seconds at this rate.

| Offered; ledger shards | Accepted from second 30 | CPU, µs an offered checkout | Machines that lost over a core of four to their host | Audit |
| --- | --- | --- | --- | --- |
| 200,000; the default of 12 | **50%**, and falling | 202 | 4, of which three lost about two | Clean, and all was final within 37 s |
| 160,000; 24 | About 90%, by one part's counts of each second | 264 | 5 | Not awaited |

- Refusals began at 100,000 to 150,000 a second. From second 30, nearly every node's tunnel took 0.6 cores, which we have never seen it pass by much, and retransmitted. So we think that **packets give out first,** with 23 peers and 32 other machines to talk to.
- **Two starved machines were in one group of three,** so those shards had no quick majority. Their commits took up to half a second, and three replicas fell behind far enough to need a copy.
- **One slow ledger shard then stopped every checkout shard,** through the bound on the outbox. In the last 20 s, 39% of refusals said that the ledger was behind. That bound keeps memory flat, so we left it [until 0.8](fan-in.md). With 24 ledger shards, at the lower rate, it was never reached.
- Four nodes had full collections in the first run, while they took checkpoints and copies of shards with long outboxes.
- The slowness checks moved leaders off a starved machine only now and then. It fails them for a second at a time, and a machine that is merely full must not lose its leaders.
- Three nodes were profiled from second 46 of the first run, when it got worse. We can't say how much of that the profiler caused.
