# The tail of a sale on small nodes

## The problem

`sale.json` must add at most 100 ms at p99, at 25,000 a second on 6 cores and at 50,000 on 12. After [the work on calls and rounds](calls-and-rounds.md) it added 144 and 161 ms, and the CPU profile was flat.

A profile sums over time, and so hides stalls. This time each sample kept its time and thread (async-profiler's `jfr` output, every 1.1 ms), and the six reactors of three two-core nodes were drawn as rows, at 4 ms a column.
These are 14 s of such a run before the changes, and 14 s after, on a shared Intel Xeon.

| Cause | Before | Change | After |
| --- | --- | --- | --- |
| Both reactors ran at half speed for 30 to 50 ms, often after a pause or while a background thread ran at full speed. We read that as Linux leaving both on one CPU | A reactor waited for a CPU 10 to 11% of the time, and 16 to 18% on the node that reads the feed | Each is pinned to a CPU (e76a622c), and marking gets the compilers' low priority (3ee57c2d) | 7 to 8%, and 14 to 15% |
| A follower applied all that waited on every fifth tick, unless its queue had been empty in between. A busy one's seldom is | 44 stalls of 5 ms or more, the longest 35 ms | It goes by its oldest batch, and takes smaller steps when it is behind (486bf77a) | 13, the longest 12 ms |
| Young collections | 25 to 30 ms, every 1.5 to 2 s on each node | A feed's records stay in their page until they are taken (62c194d3) | No change that shows |
| A shard's image, mostly the ledger's accounts | 29 stalls, the longest 16 ms | None | 26, the longest 17 ms |
| Matching comes in waves, probably since its scan stops at 20,000 waiting records | About a tenth of every node for 300 ms, every 1 to 1.5 s | None | The same CPU |
| The compiler | 2 to 4% of a core, in bursts | None | The same |

The compaction of packed checkouts, the growth of tables and the search index never held a reactor for 5 ms. Histories are written by workers, which take under 1% of a core each.

## The result

`tpay bench workloads/sale.json --base 25000 --server-cpus 0-5 --tool-cpus 12-31`, on an AMD EPYC with 32 vCPUs that ran nothing else. The builds ran in turn under the newer one's tools, with the collector's log on. Every audit was clean.

| Build | Accepted | Added p50 / p99, ms | Cores of six | The time that the CPUs waited for the host | Verdict |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 96.3% | 258 / 3,207 | 5.75 | 1.0 s | Fails |
| c30c86f1 | All | 37 / 92.5 | 5.18 | 0.8 s | Passes |
| 0.4.0 | 99.1% | 139 / 2,654 | 5.71 | 0.6 s | Fails |
| c30c86f1 | All | 44 / **125.7** | 5.40 | 0.9 s | **Fails** |
| 0.4.0 | 99.9% | 153 / 1,705 | 5.71 | 0.3 s | Fails |
| c30c86f1 | All | 33 / 90.7 | 5.08 | 0.4 s | Passes |

**It passes two runs of three, and misses the other by 26 ms.** That run took 4 to 6% more CPU for the same work. The nodes are 85 to 90% busy, so there is little room to catch up after a pause.

The 144 ms was one run on another such machine, and c30c86f1 has other changes too. So these runs don't say what each change gains at p99.

**50,000 on 12 cores wasn't among these runs.** Pinning and the low priority apply to nodes of up to four cores, but were measured here only on two. A later comparison at that rate, with and without pinning, was prepared but not run.
[An early try of that pair](open-calls.md) starved the compiler, and [pinning changed little](stalls.md) in another. The priority now falls only after 30 s, and leaves the compiler a quarter of a busy core.

The short runs on the Xeon were too noisy to judge p99 by. Each rose to 25,000 in 25 s, and was measured from second 40 to 55.

| Build | Profiled | Added p50 / p99, ms | The time that the nodes' CPUs waited for the host |
| --- | --- | --- | --- |
| Before (338e1162) | Yes | 55 / 163 | 1.9 s |
| The same, for the first timeline. A heap histogram forced a full collection at its end | Yes | 63 / 660 | 6.5 s |
| Pinned, with the follower's change and the first two options below | Yes | 83 / 372 | 62 s |
| Pinned, with the follower's change, marking at a low priority and the third option | No | 38 / 215 | 5.4 s |
| All changes, for the second timeline | Yes | 51 / 152 | 23 s |

## What a pause copies

The count of objects seems to set its length, and not their size: 37 MB took 26 ms, and 89 MB took 33. A node has about 37,000 `InFlightCall`s, 21,000 HTTP calls with a callback each, and 12,000 arrays of calls.
Raft's entries add about 25,000 objects, by the collector's promotion events at 7,000 a second. There the feed's waiting records were 16,000 more, about a fifth of that node's.

## What failed, and wrong guesses

| Idea, on one node of three | Result |
| --- | --- |
| `MaxTenuringThreshold=0`, so that nothing is copied twice | Pauses of 38 to 83 ms, where the other nodes' were mostly 30. Scanning the old space grew, and most collections became mixed |
| Prefetching further ahead of allocation | 196.0 us for a checkout, beside 195.9 |
| `MaxTenuringThreshold=3` | The same pauses |

We had thought that only a tenth less CPU would do. None of these changes aims at the CPU.

## What is left

- Pauses are the longest stalls. Shortening them needs open calls without objects of their own.
- A ledger's image is encoded on its reactor.
- The node that reads the feed was 4 to 7% busier than the others in the runs in turn.
- An order's JSON still goes through a tree. Parsing it is 1.4 us of 190, and checking and encoding it 3.8.
- TCP's acknowledgements, which Linux sends from within a read, take 4.3 us.
