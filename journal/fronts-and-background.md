# Front reactors, and a background thread

## The problem

In 0.6.0 every reactor did everything: clients' HTTP, gateway sockets, leaders' rounds, followers' applying, reconciliation and search. On separate machines a checkout queued at some 22 turns of those loops.
Prototypes that merely switched the background work off, and used two loops, came near [the floor](floor.md).

A profile of 0.6.0 on three two-core nodes, overloaded at 25,000 a second, gave the reactors 179 of 225 us a checkout. HTTP, with the API and the gateway's JSON, took about 85 of them, followers' applying 25, and reconciliation and search 5.

## The options

| Question | Options | Choice |
| --- | --- | --- |
| Where the gateway's sockets go | A thread of their own beside the reactors; or reactors that have all HTTP and no replica | **The second.** A two-core node has no core for a third busy thread, and HTTP is half of the work. Each half's code is then in one core's caches |
| Where followers apply | Move the whole replica to another loop when its role changes; or lend only its state | **Lend.** A follower's acknowledgement is on a shopper's path, so Raft can't run at a low priority |
| How a loan is kept apart from the reactor | A lock around every use; or defer the reactor's routine uses, and block only for rare ones | **Defer.** A thread of low priority that holds a lock may not run for many milliseconds |
| A machine that has led | Trust that its old callbacks have ended after some time; never lend it; or replace it with a copy of its image | **The copy.** A late callback that read state during a loan could corrupt it, and no simulation would show that |
| Reconciliation and search | Run them wholly elsewhere; or only decode elsewhere | **Decode.** Their verdicts read the shard's live state. Decoding is about half of their 6 us |

Only the chosen options were built.

## The result

**The goal of 37,500 a second on six cores is missed, and 25,000 still doesn't pass.** The threads move work, and save little of it.

`sale.json`, cut to 45 s and measured from second 30, ran on an AMD EPYC with 32 vCPUs. Two clusters of six cores ran at a time, one at each rate. The builds ran in turn, each with its own tools, so only the newer one's clients
called each checkout's owner. It also has the rest of that day's work, and so short a run seals no history. Every checkout was accepted, and every audit was clean.

| Build | The CPUs waited for the host | At 25,000: added p50 / p99, ms | CPU, us | At 10,000: added p50 / p99 | CPU |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 319 s | 180 / **835** | 251 | 48 / **107** | 445 |
| 8cf02737 | 109 s | 68 / **144** | 240 | 30 / 59 | 402 |
| 0.6.0 | 233 s | 211 / **519** | 240 | 85 / **225** | 413 |
| 8cf02737 | 258 s | 138 / **322** | 238 | 59 / **121** | 380 |
| 0.6.0 | 2 s | 50 / **133** | 247 | 21 / 38 | 437 |
| 8cf02737 | 1 s | 59 / **133** | 236 | 25 / 41 | 385 |

On the one quiet pair the tails are equal, and the median is 4 to 8 ms longer, probably for the tick that is lost between a front and a shard reactor. The new build did better in both noisy pairs, but only the second had like noise.

A second series ran on a quieter host, with both workloads cut to 60 s and played side by side. Every checkout was accepted and every audit was clean, but no run met 100 ms. Again no history was sealed.

| Build | The CPUs waited for the host | `sale.json` at 25,000: added p50 / p99, ms | CPU, us | `sale-real.json` at 18,000: added p50 / p99 | CPU |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 31 s | 74 / 201 | 255 | 400 / 889 | 368 |
| 5d688b43 | 1 s | 55 / 158 | 235 | 87 / 199 | 343 |
| 0.6.0 | 2 s | 53 / 155 | 249 | 162 / 557 | 365 |
| 5d688b43 | 2 s | 56 / 149 | 235 | 99 / 284 | 344 |
| 0.6.0 | 7 s | 56 / 160 | 250 | 189 / 573 | 367 |
| 5d688b43 | 2 s | 63 / 136 | 235 | 109 / 363 | 347 |

So a checkout takes 6% less CPU, and realistic orders wait half as long. The plain sale's wait hasn't clearly changed.

These ran once each on a shared machine, side by side with 0.6.0, on six cores:

| | 0.6.0 | New |
| --- | --- | --- |
| `sale-quiet.json` at 100: cores a node, and peak memory in MiB | 0.45; 2,503 | 0.40; 2,526 |
| A crash at 7,000: the slowest write, ms | 159 | 203 |
| Added p50 / p99 while that node is down, ms | 43 / 113 | 70 / 133 |

## The steps

These are `sale.json` cut to 55 s, measured from second 35, on three two-core nodes of an Intel Xeon. **The machine's other cores ran tests, and its speed moved by a fifth.** Each row is one profiled run, and all audits were clean.

| Build, and checkout + ledger shards | Rate | Accepted | Added p50 / p99, ms | CPU, us |
| --- | --- | --- | --- | --- |
| 0.6.0's threads, 6 + 6 | 18,000 | All | 90 / 326 | 339 |
| Fronts alone, 3 + 3 | 18,000 | All | 50 / 120 | 292 |
| 0.6.0's threads, 6 + 6 | 25,000 | 92% | 564 / 3,408 | |
| Fronts alone, 6 + 3, profiled only during the ramp | 25,000 | All | 101 / 363 | 226 |
| Fronts and loans, 6 + 3, beside three times as many tests | 25,000 | **97%** | 599 / 2,941 | 270 |
| The same, 3 + 3 | 25,000 | **88%** | 688 / 3,482 | 290 |

The rows differ in their shards too, so they don't isolate the fronts. The loans move 25 us off the shard reactor, and save none: the background thread took 27.

One run at 18,000, with fronts and loans, changed the tick every 12 s. CPU is a node's, in percent of a core, and times are the traced checkouts' mean and that of their slowest 2%.

| Front's tick, shard reactor's tick | CPU | Added, ms |
| --- | --- | --- |
| 3, 3 (three turns) | 160; 160; 163 | 51 / 126; 57 / 133; 66 / 228 |
| 6, 6 | 140 | 75 / 474 |
| 6, 6, with the front half a tick ahead | 148 | 85 / 164 |
| 4, 4, half a tick ahead, and gathering until three ticks late | 155 | 49 / 100 |
| 3, 3, and `TCP_QUICKACK` off on busy gateway connections | 163 | 101 / 213 |

A second run gave the tick of 4 ms, and a front 1 ms ahead at 3 ms, three turns each against the plain tick. The means were 81, 111 and 94 ms; 102, 100 and 111; and 78, 86 and 96. So the tick stays as it was.

## Wrong guesses, and what failed

- Over HTTP/1.1 at 2,500 a second, one run collapsed to 14 s at p99, while 0.6.0 beside it added 0.6 s. We read that as a storm of dials on the one front, so a client now dials 16 at a time.
  **That cause is unconfirmed.** The two runs' tools shared four cores, and alone at 3,000 the build passed without the change, with 37 ms.
- We expected delayed acknowledgements to spare a segment for each read from the gateway. The count of segments didn't move.
- The first loans made the reactor wait for the background thread whenever a follower reached its limit. It now waits only at twice the limit.
- The simulation's fence took a call's start and its leaving for one moment, and failed about one seed in a hundred. A call may now wait for its front, as it always could for a connection.
  Both waits together stay under the second that the proofs allow, or the call isn't sent.
- At `nice` 8, the threads of low priority still took 60% of a core from an overloaded node, and its reactors waited 13 to 16% of the time for a CPU. At 16 they waited 4 to 9%, in two turns. The priority is now 15.

## What is left

- Leaders still write their images on the shard reactor. All images together took 0.5 us a checkout, and followers' two thirds of that have moved.
- Releasing pending funds is a command of the ledger, so only followers do it in the background. Webhooks' events are still rendered and signed on the shard reactor.
- A call to a shard on the same node is still encoded. That is how it crosses between two cores in a few cache lines, and all of it costs about 6 us, with the wake-ups.
- One node parses the whole feed, at 6 us a checkout. That makes it up to 12% busier than its peers.
- A young collection pauses for about 25 ms. We blamed the open calls, which [were a third of it](shard-reactors.md).
