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

## 7. The tail, found by watching for stalls

At this point the median was 15 to 25 ms and the p99 four to eight times that. We blamed checkpoint syncs and the host, and
took the CPU for full. **Both guesses were mostly wrong.** Under `spike.json` the same 12 cores completed 39,400 a second,
at 280 us each, so at 25,000 a third of the CPU is self-clocking's small batches and not a limit. And a throwaway thread
that pinged each lane, and printed its stack when the answer took over 12 ms, showed that the stalls had several causes.

All runs in this section are *busy*, 48 to 55 s long, and single. Added p50 / p99 in ms:

| Change, on top of those before | `sale.json`, 25,000 | `peer.json`, 45,000 |
| --- | --- | --- |
| None (258d462) | 46 / 202 | |
| A log entry's bytes are let go once both followers have it (1bab25e) | 40 / 315 | |
| Four lanes (05e61ff) | 52 / 184 | |
| The leader alone searches the index (d815f2e); a fixed heap, touched at start, with 16 MB regions (e514043) | 37 / 124; 26 / 97 | 34 / 164 |
| The same with three lanes | 26 / 122 | 42 / 317 |
| The feed is parsed off the lanes (cc684d9); checkpoints take turns (7a82e1c) | 32 / 99 | 48 / 110; 33 / 93 |
| The same, with the heap not touched at start | 57 / 170 | 55 / 134 |
| No append just to tell of a commit (3e2b143); fewer look-ups and survivors (5755703) | 35 / 113 | 27 / 71 |
| The load generator and gateway on ZGC (7589f51) | 30 / 92 | |

- **The Raft log was on the heap.** MicroRaft keeps 2,048 entries a shard whatever their size: about 500 MB at the sale's rate,
  all copied by the collector, and more under overload. Letting go did nothing for the p99 alone, but it bounds the memory.
  A follower that needs a released entry is told to copy the state, as for any trimmed log.
- **One lane parsed the whole cluster's settlement feed**, 180,000 rows in a burst each second under `peer.json`. Three
  checkouts in ten post to that lane's ledger shard. In the CPU profile it was 2%, so we had never looked at it.
- **Checkpoints came in clumps.** They were due after a whole number of log segments, so two or three shards on each node
  synced at the same moment, and nearly every slow log sync fell in a segment's first 2 MB.
- **All three replicas searched the index for every new id.** The leader now marks a submit that it has proved new, which took
  the index from 3.8% of the sale's CPU to 2.5%. The mark is a last byte that 0.1.0 ignores; a new command would have stopped a
  rolling upgrade. A filter of our own in memory would grow with the history, and wasn't built.
- **MicroRaft follows each commit with an empty append**, so a follower applied one entry before it wrote the next. We drop
  those, and the next append or heartbeat carries the news. It wasn't timed apart from the rest of its row.
- **A pause that touches new pages is long** on this virtual machine: 36 ms on average against 25. Section 5 says that
  touching the heap changed nothing; the noise then was larger than the effect. So was it for three lanes against four.
- **Our own load generator paused for 20 to 37 ms each second**, and that counted as time added. Its lag at p99 was 8 to 13 ms
  under G1 and is 0.7 ms under ZGC. That part of the gain is in the measurement, not in the nodes.

Tried on the sale, and dropped:

| | Added p50 / p99 | Why |
| --- | --- | --- |
| A young space of 128 MB; of 256 MB | 40 / 219; 41 / 132 | Pauses of 10 and 16 ms in place of 27, but seven and four a second |
| Generational Shenandoah; ZGC | 75 / 368; 125 / 387 | Still more CPU than the pauses cost |
| Three ledger shards in place of twelve | 53 / 365 | Fuller outbox batches saved no CPU |
| A 100 us time slice for the log's thread; lanes pinned to cores as well | 33 / 121; 28 / 107 | That thread waits for a core 30% of the time, and neither changed that much |
| Less inlining, as small nodes have | 30 / 85; 34 / 88; 40 / 114 | Within the noise |

On a quiet day the p99 is about 31 ms, against a limit of 15, and two tries changed nothing that we could see on a *busy* disk: only the
first compiler (32 ms), and a heap touched at start with the log's file filled with zeros ahead of the writes (29 ms). The profile
is wake-ups, sockets and syncs on one core, with 14% for the compiler. We blamed the five commits in a row, each with its own sync. [That was wrong](quiet-day.md).

## 8. A storm of our own making

The first run of `sale-node-down.json` at 25,000 had up to 28,000 unknown outcomes against a healthy gateway, and its audit never
ended. After the failover, shards resumed the settlement feed at different places. Each made the reader ask for 64 pages ahead,
which pushed the others' pages out of its cache, to be asked for again. The gateway thread that served them also served
payments. Twelve pages in flight (7b62019) brought the peak to 407.

The next run had two full collections: leaders kept 16 MB a shard for the dead follower. They now stop after 3 s of silence (2246d48).

## 9. Commands against results, and the journal in RocksDB (5d4f727, removed in 1ec130c)

Both were built as prototypes on the real sagas, ledger and history file, on one thread and without Raft. Three runs each, in turn, *busy*.

| A checkout of four legs | CPU on a follower | Bytes of log |
| --- | --- | --- |
| **The log holds commands** | 6.7, 6.0 and 6.6 us | 287 |
| The log holds results: each new state, and each outbox entry | 3.9, 4.1 and 4.3 us | 1,042 |

Results would save 5 us of a checkout's 430, and write and send 3.6 times the bytes three times over. The leader would also
have to undo a batch that fails to commit. The surprise was the 6.5 us: in a running node the same code takes about 17,
because each round starts with cold caches.

| A journal entry | To post, all threads | To export |
| --- | --- | --- |
| **Appended to a file** | 1.0, 1.2 and 1.2 us | 0.06 to 0.07 us |
| In RocksDB, under its number | 2.2, 2.4 and 3.1 us | 0.4 to 0.8 us |

That is 17 us more for a checkout over three replicas, before any deep compaction. [The seller index](seller-index.md) has its own comparison.

## 10. Fewer objects for each open call, and a warm node sooner (e1e07db to b0450a5)

On a slow day of the host, the sale at 25,000 missed by a wide margin, and each pause took 35 to 40 ms. The collector's log and a
class histogram gave the price: 170 to 250 ns for each object that survives, whatever its size. An open gateway call was a
dozen of them. And the optimising compiler still took 1.5 of the 12 cores as the measured window began.

Single runs of 52 s at 25,000, *busy*, with 38 to 120 s stolen in the first three:

| | Added p50 / p99 | Median pause |
| --- | --- | --- |
| Before (208facb) | 156 / 2,497; 209 / 2,544; 154 / 1,803 | 35-40 ms |
| Before, with less inlining | 150 / 369 | not read |
| Before, with the compiler at a low priority | 143 / 1,819 | not read |
| Before, with no speculative traps | 193 / 1,387, and 6% more CPU | not read |
| A call as one array; orders decoded on demand; a door that allows for stalls | 139 / 294; 51 / 130 | 28; 19 ms |
| The same with less inlining | 106 / 263; 127 / 385 | 24-25 ms |
| The same with lanes pinned to cores | 93 / 2,159 | not read |
| Pinned, and the compiler at a low priority | 1,017 / 3,947: it never got to run | not read |

A p99 of seconds means that over 1% were refused and sent again ([admission](admission.md#a-stall-is-not-overload)).
With less inlining the compiler is done after about 15 s, not 30. The evidence for it is thin, as it was in section 7, and [it has a cost](#14-old-against-new-in-turn).

The next day the host was much faster, and the same code gave 14 / 39 ms, with pauses of 12 ms. **The host's speed changes more
from day to day than any one of these steps did**, so only runs made in turn can be compared.

Decoding orders on demand, reading a long history record in growing steps (the 64 KB read was 7.9% of all allocation) and trimming the feed's
pages weren't timed apart.

We had planned flat arrays for open calls. One byte array for each call left two objects of its own, plus four in the HTTP client
while it is in flight, and kept the code ordinary.

## 11. Callbacks

`sale-callbacks.json` added 3,041 ms at p99 on 18 cores, at 706 us a checkout. We had guessed that the callbacks' HTTP and
signatures were the cost. The profile and the collector's log showed three other things:

- A pending capture set a timer for its first poll, 2 s away. The callback settled it long before, but the timer kept all its
  objects alive, and pauses took 46 ms. Paused calls now share a timer for each 20 ms, and leave it when they end.
- Each callback committed alone, which unpacked the checkout on three replicas: 9% of the CPU. Callbacks now join the checkout's other
  captures, and commit as one. Such a callback is answered before it is saved. That is safe, since a new leader asks the gateway again.
- Callbacks counted against the door's limit for new checkouts.

These shortened the tail, and we showed no saving of CPU: a checkout took 688 and 719 us afterwards, on another machine.

Sharing timers rounded the 25 ms wait for a lease up to 44 ms, and the simulation's `console` suite caught it at seed 344.

## 12. The feed after a failover, again

One run of `sale-node-down.json` met every limit, but the gateway was still busy 70 s after the load had ended. The node that
was killed had probably been reading the settlement feed. A model of the reader, now `FeedReaderTest`, showed what section 8's fix had left:
shards at the feed's end took most of the twelve calls, many for pages that didn't exist yet, and shards that began 25 s behind
were still 20 s behind after 90 s. The earliest wanted page now goes first, so the groups merge and one reading serves all.
The model shows the fault and the fix. That it was this run's cause is inferred: a second run before the fix killed another node, and didn't fall behind.

## 13. A node that starts took every core

An outside checker's node-down run at 500 a second, with everything on the same eight cores, added 120 ms at p99. Of its 186 slow checkouts, 182 were
held up in the two seconds after the killed node was started again, and the checker's own timers stalled then too. The JVM touches its heap with
a thread for each core. That takes 0.1 s on pages that the host has backed, and took 1.4 s on fresh ones. One thread took 4 to 7 s, which is too slow for a restart, so it is now four
at most (758b1f1). The same run then added 46 ms. That is one run each, and whether a start meets fresh pages is chance.

## 14. Old against new, in turn

While the work above was done, the machine was having a fast hour. Runs cut to 55 s, with the tools on 14 CPUs, passed the sale at 35,000
(67 ms at p99) and 42,000 (84 ms), and `peer.json` at 60,000 (36 ms). **We took that for the new limit, and it wasn't.** Two hours later the short sale at 25,000, which had
given 14 / 39 ms, gave 44 / 92 on the same machine, and the gateway needed 3.2 cores in place of 2.4. Giving the tools 20 CPUs made no difference (41 / 91).
Full runs in turn on another machine:

| `sale.json` at 35,000 | Added p50 | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- | --- |
| Before section 10 (208facb) | 103, 53, 51 | 277, 157, 131 | 327, 343, 341 | 33, 4, 4 |
| After section 12 (4d00bb1) | 58, 51, 54 | 135, 132, 130 | 350, 354, 352 | 4, 2, 4 |

So the tail is steadier, but its median is inside the old range, and a checkout takes 3% more CPU. The clear gains are elsewhere: callbacks, stalls,
failover and the [quiet day](quiet-day.md). The extra CPU is probably the inlining's, so that was run both ways too:

| `peer.json` at 45,000, in turn | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- |
| The JVM's usual inlining | 125, 114, 86 | 218, 212, 214 | 2, 14, 5 |
| **Less inlining** | 74, 65, 84 | 221, 223, 222 | 1, 1, 2 |

It costs 4% of the CPU and passed three times against one, so it stays. A node that has run for hours may be better off without it; that wasn't measured.

That code passed the sale at 25,000 three times of three (80, 81 and 75 ms), and at 30,000 once. `peer.json` passed once of three at 48,000 (126, 82 and 110 ms), and never at 60,000 (172, 141 and 144).

## 15. Why a long run's last minute is slower

It was slower in both 15-minute runs of 0.2.0. We suspected the heap, and compaction. A third run, of 1e8ae2c, was profiled for 40 s on one node in its
third and its fourteenth minute. We spoiled its end by mistake, so it has no verdict. Pauses stayed at 14 to 17 ms throughout, and the heap after
them grew by 50 MB. Only two things took a larger share of the CPU:

| Share of a node's samples | Early | Late | Why |
| --- | --- | --- | --- |
| Looking an id up in the index | 4.7% | 7.7% | A new id is checked against the filter of each of a shard's tables, and there are four or five by then |
| Writing files | 1.0% | 2.7% | Nearly all of the rise is the kernel clearing new pages for its cache, which is slow on this virtual machine when they have never been used |

That is about 5% more CPU, which matters only to a node near its limit. The first part is bounded by the number of tables, which compaction holds at about six.
It is mostly the price of [keeping the filters in a cache](index-memory.md), and we left it: the other choice was memory that grows for ever.
The host mattered more. While it stole 30 to 50 s a minute, a typical second's submit p99 was 33 to 45 ms, and it was 29 to 32 in the later minutes, when it stole under 5.
Of three whole runs, only the one in the host's fast hour passed: 30 and 41 ms added at p99 early and late, at d074b9e. 758b1f1 gave 120 and 174, and 0.2.1 gave 116 and 152.

## 16. Two objects fewer for a waiting call (ff55125)

A class histogram under the sale had 22,000 each of four classes that a waiting HTTP call kept, beside its two in the driver. A call is now its own
HTTP/2 stream, and the node's halt on an exception belongs to the client, not to a wrapper for each call. The sale at 30,000, cut to 65 s, in turn:

| | Median pause of the middle node, ms | Added p50 | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| Before (1e8ae2c) | 25.0, 15.5, 13.9 | 98, 68, 46 | 253, 158, 107 | 369, 385, 391 | 62, 27, 3 |
| After | 13.9, 12.5, 12.9 | 87, 49, 43 | 219, 119, 94 | 367, 382, 395 | 28, 1, 2 |

The old code lost more to the host in every pair, so only the last pair is fair: pauses about a tenth shorter. We had expected a fifth, from the count of objects.
Whole runs at 35,000, in turn, added 204, 211 and 139 ms at p99 for 0.2.0 (6, 8 and 5 s stolen), and 121, 185 and 107 for 0.2.1 (2, 8 and 3), for the same CPU.
The new code won each pair, but the ranges overlap.

We also profiled allocation, hoping for fewer pauses. It is as flat as the CPU: no site is above 4.3%. The node that reads the settlement feed collects
half as often again as the others, and the feed's parsing and slicing are about a fifth of what it allocates. We changed nothing there.

## 17. The same runs on three commits

Nothing between these commits was meant to change the steady path, so the table mostly shows how much the machines vary. Each column had machines of its own.
Added p99 in ms, with the seconds stolen; misses are in bold. 0.2.2's own runs are in [the manual](../docs/performance.md).

| Workload | 36ee90d | 0.2.1 | e1a6e79 |
| --- | --- | --- | --- |
| `sale.json`, 25,000 | 80 (11), 93 (10), **147** (220) | 72 (3), **240** (1), 92 (10) | 85 (4), 63 (4), 69 (4) |
| 30,000 | **184** (30), **117** (4), **227** (219) | | **107** (4), **101** (5), 87 (2) |
| 35,000 | **170** (3), **156** (11), **154** (9) | **121** (2), **185** (8), **107** (3) | **212** (2), **114** (3), **125** (2) |
| `sale-hot-seller.json` | 83 (12), 89 (10), **152** (151) | | **153** (92), 57 (1), 69 (1) |
| `peer.json`, 45,000 | **113** (45), 74 (1), 79 (1) | **120** (6), 72 (3), 82 (3) | **117** (11), 68 (1), 75 (3) |
| PostgreSQL beside it, checkouts a second | 16,500; 18,979; 20,831 | 18,717; 24,007; 21,291 | not kept |
| `sale-callbacks.json`, 18 cores | 84 (20), 83 (5) | | 81 (25), 88 (13) |
| `sale.json`, 25,000, with `--tls`, for 5% more CPU | **136**, 98 | | 71 (1), 74 (1), in turn with 62 (2) and 60 (1) without |

`peer.json` missed in its first run in all four series, 0.2.2's included, and passed in the other eight. That run is the product's first on a new virtual machine, where memory
that is touched for the first time is slow. We haven't shown that this is the cause.
The 212 had one bad second, with submit p99 241 where the next worst was 72. One such stall in a minute is over 1% of the checkouts, and so sets the p99. The 240 may have been the same; its seconds weren't kept.

## Not built

- **Sending captures before the authorization's outcome commits.** One round of five, but a cancel would then have to
  resolve captures that the log never opened.
- **Answering for final checkouts from any replica**, and JDK 25's ahead-of-time cache.

## What limits it now

CPU, and no one part of it. These are shares of one node's samples in `sale.json` at 50,000 in that fast hour, where the cores are 89% busy and the p99 is 137 ms:

| | |
| --- | --- |
| Applying commands, with the ledger's 7% and building gateway requests | 28% |
| Reading HTTP, and handling what it brings | 13% |
| Writing to sockets | 12% |
| Answering reads: the index and the history file, then JSON | 11% |
| The log's thread, checkpoints and indexing | 6% |
| The collector | 3% |

The largest single methods are the two socket writes, at 7% and 5%, and RocksDB's look-up at 4.5%. The collector pauses each node for 18 ms
every 0.7 s there, to copy about 300,000 objects, and a checkout that meets two or three pauses makes the p99.
