# Making a checkout cheap, and keeping its tail short

Unless marked *busy*, runs are `./tpay bench` with `--server-cpus 0-11` on a 32-vCPU virtual machine that ran nothing else,
on workloads cut to 45-60 s. Its host had other tenants. *Stolen* is how long the vCPUs waited for the host during a run,
and it turned out to move the tail more than most of our changes did. Each line is one run, so small differences mean
nothing. Current figures are in [docs/performance.md](../docs/performance.md).

## The budget

25,000 a second on 12 cores is 480 us a checkout, and 45,000 is 265 us. The prototypes' floors add up to about 165 us: 18
for the request, 5 x 21 for the gateway, and 3 x 14 for storage. We guessed 150 us in all. The first run took 591.

| Share of CPU, `sale.json` at 25,000, *busy* | First profile | After steps 1-4 |
| --- | --- | --- |
| Garbage collection | 42% | 3% |
| Applying commands on three replicas, with history, index and building gateway requests | 17% | 28% |
| Reading HTTP and handling what it brings | 8% | 13% |
| Sending and receiving on sockets, and waiting for them | not split out | 15% |
| The log's thread | 3% | 5% |
| Checkpoints and indexing | 2% | 3% |
| The compiler, still at work after 40 s | 3% | 6% |

The rest is routing, reads and JSON. No single method is above 5% now.

## 1. The collector, and what it had to copy

A checkout waits 1.3 s for the gateway, which is just long enough to survive a young collection, and it was some fifty
objects on each of three replicas. No collector copes with that:

| Collector, *busy* | Pauses | Added p99 |
| --- | --- | --- |
| G1 with a 20 ms goal | 30-50 ms, six a second | 4,289 ms |
| Parallel | 110-140 ms, one a second | 3,115 ms |

So waiting checkouts are packed into bytes (44e58c9), then into one arena (99210a4), and recent ids are kept as hashes.
With the first of these:

| Collector | CPU a checkout | Added p50 / p99 | Pauses |
| --- | --- | --- | --- |
| G1, fixed young space, huge pages | 448 us | 66 / 186 ms | 32 ms |
| Parallel | 448 us | 54 / 204 ms | 38-54 ms, and 190 ms for a full one in a later run |
| ZGC | 514 us, cores full | 217 / 535 ms | under 1 ms |
| Generational Shenandoah, *busy* | 649 us | 2,020 / 5,227 ms | not read |

**Wrong guess:** we started on ZGC, since the limit is a p99. On four cores its concurrent work is itself the stall. It
also got no huge pages on this kernel. G1's pauses ended at 14-20 ms.

## 2. Syncing a file that doesn't grow

With three writers and a bulk writer beside them, *busy*, `fdatasync` after 24 KB took 650-900 us and 160-200 us of CPU on
a growing file, and 350-410 us and 70-78 us on an existing one. The log now writes over its old segments.

## 3. Fixed against self-clocking batches (c4653ee, removed in ed4ce2d)

A wake-up with its read and write costs 60-150 us here, so we expected pacing to win. It saves CPU, and loses on the number
that counts:

| | Workload | CPU a checkout | Added p50 / p99 | Stolen |
| --- | --- | --- | --- | --- |
| Self-clocking | peer 45,000 | 201 us | 80 / 212 ms | 7 s |
| Lanes nap up to 1 ms when busy | peer 45,000 | 183 us | 170 / 397 ms | 13 s |
| Rounds on a 4 ms beat | sale 25,000 | 418 us | 71 / 166 ms | 1 s |
| Lanes nap up to 1 ms when busy | sale 25,000 | 356 us | 142 / 259 ms | 41 s |

The self-clocking sale in that series lost 119 s to the host and is useless; the 66 / 186 ms above is the nearest. That a
1 ms nap added 90 ms was the real finding: a checkout crosses between threads some fifty times. Self-clocking only spends
CPU that would be idle, so CPU a checkout falls as the load rises, and overstates the cost below the peak.

## 4. Fewer hops and fewer misses (ed4ce2d)

Together these took `peer.json` at 45,000 from 80 / 212 ms to 29 / 103 ms (stolen: 7 s and 0.5 s). They weren't timed apart.

- A shard has the same lane on each node, and a connection is moved to the lane that dialled it. That is two hops fewer in
  each round.
- A checkout's captures commit as one command, so it is unpacked once and not four times.
- Sellers' balances are rows in flat arrays. A look-up had been eight dependent cache misses, and each checkpoint walked
  them all on a lane.
- Checkpoint threads run at a lower priority.

## 5. Lanes on four cores

Added p50 / p99 in ms, with seconds stolen:

| | Four lanes | Three lanes |
| --- | --- | --- |
| sale 25,000 | 72 / 177 (115); 109 / 319 (163); 61 / 154 (54) | 31 / 106 (11); 42 / 184 (40); 45 / 232 (49) |
| peer 45,000 | 29 / 103 (0.5); 147 / 484 (130) | 30 / 190 (2); 73 / 334 (39) |

The evidence is weak, since the four-lane runs happened to lose more to the host. Three had the lower median in four pairs
of five, so the fourth core is left to the log and the compiler. An earlier try of three lanes gained nothing, with four
leaders to spread over them; `init` now gives each lane the same number. Touching the heap at start changed nothing that we
could see.

## 6. More than one outbox batch in flight

A batch waited for the last one's answer, about half a round for each of a checkout's ledger shards. This was reasoned and
not timed alone. **The first version lost entries**, and the simulation said so in 12 seeds: the ledger took a batch that had
overtaken another for the sign of an accepted loss of data, and skipped the gap. A batch now says how far its source knows
the outbox to be posted.

## Not built

- **Replicating results in place of commands.** Followers spend about 14% of all CPU applying, and most of that is history,
  index and balances, which they would still do. It would also need the leader to undo a batch that fails to commit.
- **Sending captures before the authorization's outcome commits.** One round of five, but a cancel would then have to
  resolve captures that the log never opened.
- **Answering for final checkouts from any replica**, and JDK 25's ahead-of-time cache. These are next.

## Where it ended

The median is 15 to 25 ms, and the p99 is four to eight times that. Seconds with a submit p99 of 80-130 ms come between
ones of 30, with no pause of that length in the collector's log. We suspect checkpoint syncs on the one disk that all three
nodes share, and the host, but did not find the cause. For `peer.json`, three lanes look like the wrong choice: four gave
103 ms at 45,000 in their best run, where three give 112 ms at 30,000.
