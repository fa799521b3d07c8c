# Gateway calls and rounds: CPU and the tail

## The problem

On three one-core nodes at 12,000 checkouts a second (924fdae4), gateway calls, HTTP, forwarding, Raft, the log and sockets took 79 of a checkout's 198 us, without the compiler.
On three nodes of two cores, `sale.json` at 25,000 was all accepted, but with 191 ms added at p50 and 504 at p99. The limit is 100.

Unless it says otherwise, a figure here is from one run on a shared Intel Xeon, whose speed moves with its neighbours. Each run rose to its rate in 25 s and was measured from second 40 to 55. Every audit was clean. Other work on the sagas and the ledger landed between the runs.

## CPU, step by step

The figures are us for a checkout, in the methods that a step changed. They come from different runs, so differences under about 1 us mean little.

| Step | Before | After |
| --- | --- | --- |
| A saga's calls in one array, in place of a set of all calls. A call that has just opened isn't unpacked again | The stage *Gateway calls' bookkeeping*, 21.5 | 18.5 |
| An answer's fields are compared and hashed in its bytes (`JsonFields`) | 6.3, and 570 ns an answer in a loop | 4.5, and 385 ns |
| Routed calls in a ring, with one encoder and a remembered address | *Forwarding*, 9.4 when saturated | 5.8 under overload, whose batches are larger |
| `Loop.recentMs` for meters and timeouts. A reading of the clock costs 45 ns | 3.6 for all readings | Not measured alone |
| Packets go straight from the socket's buffer into their array | 1.5 for gathering them, with TLS | Gone |
| The log's writer is woken outside the log's lock. On one core it took the CPU at once, and blocked | 0.6 | Gone |
| A node's own certificate no longer puts TLS into the mode that takes one record a call | *TLS*, 22 on `sale-real.json` | 17, with the step for packets, and at 9,000 a second for 7,000 |

## The tail

A timer on every task showed that nearly all stalls over 14 ms were young collections: 25 ms, every two seconds, on each of three nodes. The rest were followers' applies and checkpoints.
All rows are `sale.json` at 25,000 on three nodes of two cores. The nodes' CPUs waited about 0.2 s for the host, but 7 s in the first.

| Build | Added p50 / p99, ms | Cores of six |
| --- | --- | --- |
| 924fdae4, under the profiler | 191 / 504 | 5.33 |
| With the steps above, sagas and the ledger partly on bytes, and the rehearsal | 49 / 173 | 4.56 |
| **Followers apply in spare time** (ed94bc5b) | 39 / 159 | 4.89, on a machine that was 3 to 5% slower |
| **Open calls as rows on pages,** with more of the sagas and the feed on bytes. Under the profiler | 36 / 96 | 4.78 |
| **A CPU for each of the collector's threads** | 35 / 103, with 0.7 s of waiting | 4.71 |
| **A tick of 3 ms** for 4 | 30 / 79 | 4.79 |

- **Followers** applied 128 KB at once, inside the append that crossed that mark, and so before their acknowledgement. Both followers crossed it in the same round. They now take steps of 8 KB between ticks, and none while the reactor is behind.
  That also filled the idle time [under overload](cheap-refusals.md).
- **Open calls** were most of what a collection copied: 220,000 objects on a node that accepted 6,000 checkouts a second. Each had its own array and three callbacks, and each saga a string and a map's entry.
  By the code, that is now about 110,000. The usual pause fell only from 27 to 20 ms.
- **A quarter to half of the pauses took twice as long,** with the same CPU time. Linux had woken both of the collector's threads on one CPU. Each now has its own, and no pause was then doubled. The run's p99 doesn't show that gain.
- **A checkpoint's image** was copied once more on the reactor, which took up to 63 ms. The worker does that now.

## What failed, and wrong guesses

| Idea | Result |
| --- | --- |
| Faster texts in `Encoder` and `Decoder`, which had 35 us | In a loop a short text costs 15 to 20 ns, whether by `getBytes`, by a loop over characters, or after a check for ASCII. The profile's time there is waiting for memory, so only fewer calls help |
| Fetch the waiting calls of one read side by side, before their answers are handled (c1e79f4c, removed in 179db643) | HTTP and the gateway's stages took 37.5 us on a node with it, and 36.4 on one without it in the same run |
| Netty's pooled allocator, for warmer buffers | Sockets took 28.4 us, beside 28.2 |
| Nodes idle under overload because intake swings | A fluid model of `PendingWrites` swung as the nodes do, and was never idle. They wait for each other's long turns |

## Not built

**One round for all of a reactor's shards.** The tick already gives those rounds one packet for each peer and one sync. What is left for each shard is MicroRaft's own work, and all of batching and Raft is 4 us when saturated.

**The request straight from the packed checkout.** Finding the checkout and making its captures' records is 1.4 us, since it is read as a view of its bytes.

## The whole, on a machine of its own

An AMD EPYC with 32 vCPUs, c22e4786, and the workloads as they are. One run each, with clean audits.

| Run | Result | The time that the CPUs waited for the host |
| --- | --- | --- |
| 25,000 on 6 cores | All accepted, but **144 ms** at p99, and 45 at p50. 5.3 cores | 2.1 s |
| 50,000 on 12 cores | All accepted, but **161 ms** at p99, and 62 at p50. 10.5 cores, and the tools 8.4 of 20 | 11.6 s |
| A ramp on 3 cores | 21,350 a second, at 135 us | 0.4 s |
| The floor on 3 cores, at 28,000. Not audited | 102 us, so the product takes 1.32 times as much | 0.3 s |
| `overload.json` at 21,350 | Passes. It completed 21,360 a second, which is 112% of what that capacity completes. The nodes were 99% busy, and refusals ended within 4 s | 0.4 s |
| 924fdae4, 25,000 on 6, cut to 60 s | 54% accepted | 169 s |
| 924fdae4, 50,000 on 12, cut to 60 s, twice | 26% and 76% accepted | 1,562 and 903 s |

**Both rows with a limit on p99 are missed,** though the short runs on the Xeon passed the first. The nodes are 88% busy here, where they were 80% there, and their pauses are no longer than 20 ms as a rule. So the next step is less CPU, about a tenth.

**Overloaded nodes accept more than the ramp finds:** about 24,000 a second, beside 46,000 refusals. Their batches are larger and their JVMs older then. How much each of those counts wasn't measured.

Three more runs, of 2a1fbad5 on another such machine, had two clusters side by side. Each was slower than those above.

| Pair | Result | The time that the CPUs waited for the host |
| --- | --- | --- |
| A ramp on 3 cores, beside 0.4.0 | 16,800 against 8,500: 1.98 times | 56 s |
| The same, with their CPUs swapped | 16,800 against 9,833: **1.71** times | 4.5 s |
| 25,000 on 6 cores, with a tick of 3 ms and of 4 | 71 / **343** ms against 72 / **268**, both over 90% busy | 25 s |

So the shorter tick helped at 80% busy and not beyond 90%, by one run each.
