# Costs that grow with the cluster

**Problem.** On 992 nodes, with 1,984 checkout shards and 48 ledger shards, four idle nodes used over 80% of their core,
and `reconcile` timed out at 213 shards. The simulation had shown the first, as 3,137 packets a second to the busiest
node, but nothing failed on it. The suites `growth` and `nodes-N` now do. [The last section](#up-to-1000-nodes-simulation) has the counts.

## The settlement feed

Every shard polled the one that reads the gateway twice a second, and each poll is a linearizable read.

| Option | Verdict |
| --- | --- |
| Poll less often in a larger cluster | On paper. At 64 polls a second, 2,000 shards would each lag by 30 s |
| One poll for all of a node's shards | On paper. A node of one core leads two, so it only halves the load |
| Relays that pass their children's queries up in one batch | On paper. Fewer packets, but the reader still answers each shard |
| The ledger shards as relays | On paper. Their number is capped, so each one's load grows, and they are the busiest shards |
| **A tree of caches, 32 wide** | Built. An idle answer is a few bytes whatever is below it |

A relay is only a cache, like the reader. A shard that it can't serve asks the next one up, so the old path is still the
last resort, and the only one with 32 shards or fewer. The usual heap numbering would put half of 2,096 shards under
one relay, so each level is dealt out in turn over the one above. Either way a shard's parent follows from its id alone.

The reader's answers may start before the position that was asked for, which a shard shrugs off. A relay that joined two
such answers would hand on one row twice in one slice, and that is a `duplicate` break. So it trims what it stores.

## Requests about every shard

A page went through the shards one after another. Asking all at once, as the status did, is quick, but makes one node
connect to every other. Pages now go in waves of 1, 4, 16 and 64: under load the first shard fills the page, at the old
cost. With over 64 shards left, a survey first finds those that have anything. It reuses the console's tree, which
drops late answers, and reads directly whatever is missing, so it is as exact as before. With three nodes 30 ms apart
and 200 checkout shards, a page of events takes 0.7 s, and the list of breaks 0.2 s.

## The directory

Its heartbeats were already capped at 500 a second, but each took its own round of consensus. From 50 nodes on they wait
up to 50 ms and share one. Sending fewer was the other way, and would have slowed the finding of dead nodes.

The planner is a pure function of the placement and the heartbeats, so it now runs only when one of them has changed.
That needed no incremental planner. A node gets the leaders that changed since its own list, not all of them.

In one run of `nodes-1000` with a temporary timer of thread CPU around each node's tasks, the busiest idle node used 10 ms
a second and the median one 3.5. While a node joined, the busiest used 92. That leaves out sockets, TLS, disks and the collector.

The first form of `growth` counted only packets, and passed with every shard polling the reader: 391 a second against
319, since reads share packets. It now counts each shard's reads too.

## Still growing

- The node that is asked merges a few bytes for each shard, and an event cursor has a position for each.
- Each node saves each new placement whole: 120 KB at 1,000 nodes, about once a second while replicas move. The
  directory then also plans all shards each round.
- One node parses a gateway's whole feed. That grows with the rate, at about 1 us a row.

## What didn't help

A CSV handler that makes no string for a repeated or unused cell took the reader from 893-1,017 ns a row to 758-979, in
three warm runs each of `MatchingCostBenchmark` on a crowded machine. The leader's figure, whose code was the same, moved as
much, so the handler was dropped. The rest of the profile is flat.

## A settlement file

`reconcile FILE` held about 500 bytes for each row in a heap of 512 MB, and so spent its time collecting garbage at a million
rows. A larger heap only moves that limit, and a merge needs both sides sorted. Rows and postings now go to temporary
files by a hash of the operation, and each is compared alone; only what differs stays in memory. 1.2 million rows took 58 s
on a crowded machine.

## Packets in 0.5

`scripts/simulate.sh packets-24 --seeds 1`, and likewise `packets-201` and `packets-1000`, play a sale on one-core nodes that are 0.1 ms apart.
Clients call any node. CPU is free there, so the time is mostly what waiting to fill packets adds.

| Nodes | Checkouts a second | Packets between nodes for a checkout | Packets a second at the busiest node | Added p50 / p99 |
| --- | --- | --- | --- | --- |
| 24 | 3,000 | 19 | 8,600 | 24 / 33 ms |
| 201 | 25,000 | 20 | 21,300 | 23 / 31 ms |
| 1,000 | 25,000 | 48 | 17,300 | 10 / 16 ms |

## Up to 1,000 nodes (simulation)

`scripts/simulate.sh nodes-1000 --seeds 1` has one-core nodes in ten zones. CPU time is free there, so
it shows message counts and timeouts, not capacity.

| Nodes | 10 | 100 | 1,000 |
| --- | --- | --- | --- |
| Shards | 41 | 249 | 2,049 |
| Every node serves after | 3.6 s | 3.2 s | 5.1 s |
| Idle: packets a node a second | 245 | 166 | 142 |
| Idle: peers a node | 9 | 21 | 22 |
| Idle: packets a second to the busiest node | 305 | 356 | 653 |
| Idle: bytes a second at the busiest node, in and out | 18,458 | 39,656 | 84,576 |
| Bytes a node a second, idle / while a node joins | 7,240 / 7,202 | 4,927 / 5,271 | 4,101 / 4,354 |
| `cluster status` | 6 ms | 57 ms | 57 ms |
| A page of 1,000 events | 38 ms | 70 ms | 238 ms |
| The slowest of the journal, breaks and late facts | 23 ms | 28 ms | 27 ms |
| `reconcile` / `verify` | 3.1 s / 0.3 s | 3.2 s / 0.3 s | 3.3 s / 0.3 s |
| A zone loses power: slowest write | under 2 s | under 2 s | under 5 s |

These are of seed 1, with up to 48 ledger shards, under a light load, so they don't show that 1,000 nodes carry a sale. A seed of that size takes minutes and several GB.
[The journal](growth.md#still-growing) lists the costs that still grow with the cluster.
