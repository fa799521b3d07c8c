# The opening on one machine

**The question.** Six nodes of two cores miss the limits of `opening.json` at 25,000 a second. Where does the time go in each phase, and why don't the returned nodes end the refusals?

## Before: d8d28b9aa

`tpay bench workloads/opening.json --base 25000 --nodes 6 --server-cpus 20-31 --tool-cpus 10-19` ran once, on a virtual AMD EPYC with 32 vCPUs whose other ten ran builds. The nodes' CPUs lost under 1% to the host. The audit was clean.
The hops are [the tracer's](tracing.md): the mean of the middle tenth of checkouts, and of the slowest 1%. Threads' times are the kernel's, read every 10 s.

**The limits.** A checkout needs four syncs, which took 0.6 ms each, and 18 crossings of about 0.05 ms on loopback. That is **3.3 ms**. [The floor](floor.md) takes about 100 µs of CPU for a plain order, and wasn't run for a realistic one.
With two nodes down, eight cores allow 320 µs for each offered checkout.

| Typical / slowest, ms | Limit | The burst of 40,000 | The plateau | Two nodes down | They return |
| --- | --- | --- | --- | --- | --- |
| The client, the node and the leader, both ways | 0.2 | 15 / 27 | 8 / 19 | 60 / 26,772 | 20 / 61,007 |
| To the gateway and back, twice | 0.2 | 23 / 54 | 11 / 26 | 100 / 5,125 | 27 / 1,361 |
| Waiting for four rounds to start | 0 | 24 / 66 | 9 / 46 | 208 / 307 | 59 / 401 |
| The four rounds | 2.8 | 37 / 67 | 14 / 44 | 313 / 386 | 85 / 585 |
| The outbox, and the ledger and back | 0.1 | 19 / 43 | 7 / 28 | 187 / 293 | 65 / 284 |
| **All** | **3.3** | **117 / 257** | **49 / 163** | **867 / 32,882** | **255 / 63,639** |
| Added p99, and its limit | | 229 of 250 | **132** of 100 | **Never seen** | **Never seen** |
| Accepted | | All | All | **97.1%** | **98.0%** |

The slowest times of the last two phases are of clients whose reads were refused again and again. Every checkout was final within 16 s.

| In % of a core, for each node | Burst, 45 to 72 s | Plateau, 96 to 170 | Down, 207 to 254 | Rebuilding, 265 to 300 | Back, 324 to 362 |
| --- | --- | --- | --- | --- | --- |
| The shard reactor computes | 69 to 74 | 69 to 73 | **81, 80**, 51, 48 | 72 to 81 | 76 to 80, and 55 on those that returned |
| It is queued for a CPU | 9 to 12 | 7 to 15 | 4 to 9 | 7 to 9 | 10 to 21 |
| The front reactor computes | 57 to 61 | 49 to 51, and **67** | **72, 68**, 49, 47 | 57 to 68 | 54 to 70; 27 and 50 |
| Followers' applying, in the background | 23 to 29 | 23 to 26 | 7, 12, 21, 24 | 13 to 19 | 9 to 27 |
| Workers: histories, copies, sealing and the feed | 4 to 6, and 12 | 4, and **14** | 6 to 9 | **13 to 20** | **18 to 24** |
| The log's writer | 5 | 9 | 2 to 3 | 2 | 2 to 6 |
| The collector | 2 | 1 | **18**, 4, 2, 2 | 6 to 8 | 1 to 19 |
| The compilers | 8 to 10 | 3 | 5 to 8 | 6 to 10 | 3 to 8; **44 and 51** |
| **The node, of 200** | 176 to 182 | 160 to 165, and **190** | **197, 182, 139, 135** | 183 to 191 | 192 to 200; 170 and 191 |
| CPU for an offered checkout, µs | 270 | 401 | 261 | 299 | 461 |

So **the machines are busy,** and mostly compute. A sync took 0.6 ms in the mean, and under 4 at p99.

| Why the last were last | Evidence |
| --- | --- |
| The plateau: **more work on one node** | It had 2% of its CPUs idle, where the others had 18%. Reading the settlement feed took a tenth of a core. We blamed its front's extra sixth on the feed too, but that thread's CPU takes all of this machine's disk interrupts |
| The plateau: **small batches** | A shard reactor took 70% of its core at 25,000 and at 40,000 alike. It slept 1,750 times a second, and the log's writer 1,830 |
| Two nodes down: **more work on two of the four** | All four leaders of each dead node went to the same peer. Two nodes then led eight shards and were full, and two led four and were a third idle. One of the full two also took the feed |
| From second 260: **the rebuild** | The leaders were evened out only now. But 24 replicas began to be copied, so all four nodes were full |
| They return: **moves that had lost their point** | Nine replicas had been rebuilt, and the returned nodes deleted their own copies of them. Moves that were under way went on, and then replicas moved back, from nothing. Refusals ended at second 362, and replicas were still moving at 390 |
| They return: **cold code** | The returned nodes served from second 307, and took leaders from about 330. Their compilers took 85% and then 45% of a core |

## The last commits of 0.7.0 cost nothing

Two openings of 0181601a had accepted 80% in the outage, and one of 04fa76cb everything. So the two ran in turn on a machine that did nothing else, for 56 s at 25,000, with two nodes killed at second 30. All checkouts were accepted, and every audit was clean.

| Build | The CPUs waited for the host, s | µs a completed checkout | Added p99 before the kill, ms | From 5 s after it |
| --- | --- | --- | --- | --- |
| 04fa76cb | 1.7; 4.4; 1.0 | 499; 479; 482 | 119; 97; 91 | 590; 798; 938 |
| 0181601a | 0.6; 2.3; 1.0 | 466; 485; 475 | 106; 93; 129 | 435; 614; 494 |

Both builds leave two survivors at the edge of their capacity, so a somewhat slower machine is enough to turn a long wait into refusals.

## A dead node's leaders

The order of a shard's election was worked out from its index, and changed with every third. On three nodes that alternates among a node's shards. On six, a node leads every sixth, and all had the same order.

| Option | Outcome |
| --- | --- |
| Another formula of the index | Not built. After moves and splits, a node may lead any set of indexes |
| Order the replicas suitably at the founding | Not built. It holds only until leaders first move, and mends no existing cluster |
| The directory evens leaders out once a node is silent | Not built. That takes 3 s, and then up to 23 s for hand-overs, in which the wrong peer is full |
| **Deal each node's shards out to its peers, from the placement** (`Succession`, c6548e05b) | Each survivor leads six, where they led eight and four. It needs no message and no stored field |

When the node counts as dead, the planner now keeps those that were elected, unless they are uneven. And a replica that is behind is given no shard. A chain of hand-overs that ended there had left one leader with a shard too many meanwhile.

## The rebuild

A rebuild costs the survivors its copies, and then half as many replicas again to follow. If the zone returns, it is all copied back.

| Option | Outcome |
| --- | --- |
| Slower copies | Not built. At the least pace a shard of this sale is copied in 16 s, and following it is the lasting cost |
| Wait for every silent zone, as [for a region](regions.md) | Not built. An idle cluster would be without its margin for no reason |
| Wait while the node uses most of its CPU | Not built. One-core nodes were 85% busy at 350 checkouts a second each, which is a small part of what they carry |
| Wait while the node misses its ticks (e9593fd74, reverted) | Such a node takes none of a dead node's replicas until that has been silent for five minutes, and then one at a time |
| **Call off a move that is no longer a gain** (c6548e05b) | A node that returns keeps what hasn't been switched yet |

**The wait gained, and we took it out all the same.** A shard on full nodes could be a replica short for four minutes longer, and the manual promises a rebuild after 60 s. Speed mustn't weaken a promise.
Rebuilding one replica at a time from the 60th second would keep that promise, and wasn't measured.

Missed ticks follow the wait, where the use of the CPU doesn't. This is one run of realistic orders on three one-core nodes. A node counts as full from 25%.

| Checkouts a second | CPU in use | Ticks missed | Typical added time, ms |
| --- | --- | --- | --- |
| 1,050 | 85% | None, as it seldom ticks | 21 |
| 2,800 | 81% | 0% to 5% | 22 |
| 4,900 | 96% | 2% to 26%, mostly under 10% | 34 |
| 7,000 | 98% | 15% to 49% | 75 |
| 7,000 on two | 100% | 33% to 67% | 176 |

## After: 8d8f452e

That build, which still had the wait, ran in turn with and without the changes above, on a machine that did nothing else. So both sides have that day's other gains. The sale was cut to 140 s at 25,000, with no burst and with funds due after 5 s.
Two nodes were down from second 18 to 100. Each cell has three runs, and every audit was clean.

| | Without | With |
| --- | --- | --- |
| The CPUs waited for the host, s | 5.3; 18.7; 2.2 | 2.2; 2.0; 2.2 |
| Added p99 from 25 to 76 s, in which only the succession differs, ms | 3,574; 2,916; 491 | 364; 556; **788** |
| The typical added time there | 486; 426; 232 | 152; 195; 219 |
| Added p99 from 80 to 100 s, in which the rebuild waits | 1,225; 699; 767 | 215; 459; 289 |
| Added p99 in the 40 s after the return | 6,804; 3,643; 2,636 | 952; 1,445; 501 |
| Accepted then | 99.06%; 99.91%; 99.94% | All |
| Replicas copied from nothing | 48 in each | None |
| States loaded from a copy | 96 in each | 24 in each |

The succession lost one pair at p99, and in the two that it won, the host took more from the other side. Calling moves off and the two rules for leaders weren't timed alone: `PlannerTest` counts what they do.

**Everything is now accepted, but the limit of 250 ms is still missed** in all but one of those nine windows.

## Six nodes cost no more than three

We set out to explain why a checkout takes 450 µs on six nodes and 300 on three. The 450 is for a completed checkout on nodes with time to spare, and the 300 on full nodes at twice the rate each.
Three nodes at half the rate took 393 to 422 µs for an offered checkout, and the six 401. In the burst the six took 270. So the rate of each node decides, and not their number.

We expected most of the difference to be the fixed cost of a tick. These runs changed the tick in turns of 6 or 8 s, with realistic orders on a machine whose other cores were busy. Every audit was clean. The switches were a throwaway.

| Three two-core nodes at 12,500 | Cores in use | Mean added, ms | Added p99 |
| --- | --- | --- | --- |
| 3 ms, as it is | 5.28; 4.98; 4.92 | 47; 49; 46 | 82; 108; 100 |
| 4 ms | 5.03; 4.68; 4.74 | 52; 45; 46 | 101; 73; 74 |
| 6 ms | 4.67; 4.58; 4.34 | 64; 70; 55 | 136; 285; 86 |
| 6 ms on the fronts alone | 4.95; 4.76; 4.73 | 55; 50; 49 | 104; 99; 80 |
| 3 ms, and one round in flight | 4.93; 4.76; 4.72 | 44; 51; 35 | 79; 103; 58 |

Half as many ticks save about a tenth of the CPU, and add 15 ms. The first row's turns came first, while the compilers still took more. Nodes that were nearly full seemed to gain from them:

| Three one-core nodes at 7,800 | Mean added, ms | Added p99 |
| --- | --- | --- |
| As it is | 104; 85; 101; 79; 45; 61 | 235; 175; 315; 179; 179; 123 |
| 6 ms, and one round in flight | 65; 76; 94; 63; 60; 48 | 149; 157; 175; 123; 128; 95 |
| 3 ms, one round, and a late reactor gathers too | 74; 87; 79; 68; 49; 65 | 152; 181; 144; 133; 106; 120 |
| 6 ms with both | 83; 61; 61; 59; 60; 56 | 176; 141; 111; 111; 126; 114 |

So we built a reactor that takes the second row's settings for 10 s whenever it is full (8c9319b4f). **It lost,** in turns of 12 s at 8,200, and was reverted.

| | Mean added, ms | Added p99 |
| --- | --- | --- |
| Without | 81; 96; 55; 39; 77; 74 | 201; 262; 165; 97; 186; 174 |
| With | 93; 86; 66; 54; 65; 57 | 234; 304; 168; 120; 211; 137 |

We think that it comes too late: a reactor changes only once it has a backlog, and its peers don't change with it. One round in flight at all times may be worth another trial, though [it lost an earlier one](shard-reactors.md#what-each-change-gained).

## What stands in the way

- **Four nodes are full at 25,000.** With even leaders and no rebuild, a typical checkout still adds 120 to 220 ms, which is what two full one-core nodes add above. Nodes at 80% add about 50. So the outage needs roughly a fifth less CPU.
- **Cold code takes the leaders.** In all three runs with the changes, the slowest submits after the return came 30 to 35 s after it, at 350 to 1,000 ms. That is when the rehearsal's hold of 20 s has run out, and busy shards arrive every 2 s.
  These runs kept no logs to prove it. In the first table's run, the returned nodes' rehearsals had played 947 and 753 of their 30,000 checkouts by then, since catching up and its compiling took their cores. A slower hand-back wasn't tried.
- **A starved machine [still keeps its leaders](starved-machines.md).** Missed ticks would show it better than stolen time did. But with two checkout shards a node, each that moves adds half to a peer's leading, which is the outage's load. No third design was built.
