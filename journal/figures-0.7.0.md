# The figures of 0.7.0

**The question.** Which of the release's goals for speed on one machine are met? [Performance](../docs/reference/performance.md) has the summary, and this page has every run.

## Method

The machine was a virtual AMD EPYC with 32 vCPUs that ran nothing else, though its host had other tenants. *Waited* is the time that all 32 waited for the host during a run, in seconds.
Every run is `tpay bench` with the whole workload and its audit, and every audit was clean. The nodes of 0.6.0 (4b39e8c9) were measured with the tools of 0.7.0, through `TPAY_NODE_LAUNCHER`.
Added times are p50 / p99 in ms, from the first attempt. CPU is in µs for a completed checkout. Nothing was tuned for these runs.

## The sale on six cores

The two releases ran in turn (d6501baf) at 25,000 a second. Both workloads played at once, on CPUs of their own and one disk.

| Release | Waited | `sale.json`, all accepted: added | CPU | `sale-real.json`: accepted | Added, of those accepted | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 61 | 72 / 301 | 252 | 69.9% | 687 / 3,566 | 386 |
| 0.7.0 | 15 | 56 / 121 | 237 | 85.0% | 2,022 / 4,100 | 310 |
| 0.6.0 | 51 | 58 / 182 | 249 | 74.5% | 657 / 3,559 | 359 |
| 0.7.0 | 38 | 63 / 140 | 240 | 80.0% | 1,693 / 4,215 | 328 |
| 0.6.0 | 180 | 85 / 262 | 247 | 68.1% | 608 / 3,568 | 385 |
| 0.7.0 | 3 | 56 / 121 | 236 | 90.0% | 1,424 / 4,346 | 292 |

All twelve failed. The host took more from 0.6.0, which flatters 0.7.0. A node's peak resident memory was 2,515 to 2,573 MiB in 0.6.0, and 2,549 to 2,576 in 0.7.0.

**Alone on the machine, 0.7.0 passes** (5a91d68f). We had expected a neighbour on other CPUs to matter little. But these runs took a tenth less CPU, and waited little more than half as long. They were on another machine of the same kind, so the neighbour isn't proven to be the cause. Release 0.6.0 wasn't run alone.

| `sale.json` | Waited | Added | CPU | Cores in use |
| --- | --- | --- | --- | --- |
| 25,000 on 6 cores | 0; 1; 1 | 37 / 73; 32 / 63; 34 / 71 | 223; 209; 213 | 4.9; 4.7; 4.7 |
| 48,000 on 12 cores | 4 | 44 / 82 | 232 | 9.9 |

The largest hop of a typical checkout is the gateway's, with 9 to 11 ms for both trips. No other has over 4 ms.

## The other sales

These are of 0a47941ac, and 0.6.0 wasn't run in turn with the first four, for lack of time.

| Run | Beside | Waited | Accepted | Added | CPU | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `sale-real.json`, 25,000 on 12 cores | Two quiet clusters | 11; 2; 26 | All | 34 / 65; 30 / 55; 36 / 68 | 433; 401; 429 | It passes, but **misses the aim of 50 ms** |
| `sale-node-down.json`, 25,000 on 9, while the node is down | The baseline, and the next two rows | 70; 80; 24 | All | 89 / 197; 88 / 208; 83 / 193 | 216; 214; 221 | **Missed** |
| `sale.json`, 25,000 on 6, `--balancer` | That | 80 | All | 50 / 129 | 243 | **Missed**, like the runs that called owners beside a neighbour |
| `sale.json`, 37,500 on 6 | That | 24 | 91.4% | 1,385 / 4,106 | 192 | **Missed:** the nodes were full |
| `sale-quiet.json`, 100 on 3 | The first row | 11; 2; 26 | | 5 / 11; 5 / 11; 5 / 13 | 8,432; 7,708; 8,521 | It passes, but takes **3% to 6% more CPU** than 0.6.0 |
| The same with 0.6.0, at the same moment | | | | 5 / 23; 5 / 13; 6 / 28 | 7,989; 7,516; 8,226 | |

The quiet runs' times leave out repeats, and their tools had one CPU each. Those of 0.6.0 lagged by 20 to 63 ms, so its p99 says little. A quiet node's peak resident memory rose from about 2,500 MiB to 2,515.

With a node down, only the added p99 missed its limit. The slowest write at the kill took 323; 367; 318 ms, and checkouts added 176; 202; 188 ms at p99 while the node rejoined. That shape wasn't run alone.

## The opening on 12 cores

Six nodes of two cores played `opening.json` at `--base 25000` once, on empty books (04fa76cb; waited 5). Every checkout was accepted, 0.01% were refused first during the fault, and the audit took 131 s. **It fails each limit on added time.**

| Seconds | Added p99 | Limit | Submit p99 | Traced, typical / slowest 1% | The slowest's largest hops |
| --- | --- | --- | --- | --- | --- |
| 42 to 80, the burst | 855 | 250 | 264 | 169 / 979 | The gateway 172, and the waits for commits 4 and 2, 88 and 77 |
| 90 to 195, the plateau | 109 | 100 | 35 | 43 / 128 | The gateway 20 |
| 205 to 300, two nodes down | 1,018 | 250 | 296 | 235 / 1,197 | To the ledger 143, and commits 3, 2 and 4, 104 to 129 each |
| 300 to 400, their return | 1,456 | 250 | 365 | 193 / 2,229 | Client to node 1,103, which is a refusal and its repeat |

The plateau alone took 10.1 of the 12 cores, at 452 µs. The outage leaves eight, and the burst is 1.6 times the plateau. Every hop grows together, as on full nodes, so we found no single thing to mend.

## One capture

These are ramps of `sale.json` to 45,000 on three one-core nodes, with and without `--one-capture` at the same moment (04fa76cb).

| Waited | A capture for each leg: capacity; within 100 ms | One capture |
| --- | --- | --- |
| 754 | 18,375; none | 19,125; 13,875 |
| 91 | 28,875; 16,125 | 34,875; 17,625 |
| 1 | 23,625; 12,375 | 33,375; 20,625 |

One capture won each pair, by 4%, 21% and 41%. A ramp with a capture for each leg, on a machine that also ran tests, gave 22,333 and 11,667. The ramps of `sale-real.json` [weren't repeated](front-cpu.md#the-whole).

## An idle cluster

`tpay up` of both releases ran at once on a busy machine, three times, and was measured for a minute from 170 s after its start. The three nodes of 0.6.0 took 0.35; 0.37; 0.34 cores, and those of 0.7.0 (d6501baf) 0.30; 0.26; 0.24.
A node's live heap was 17 MiB before, and 17 or 18 now. Its resident memory under `up` fell from 852 to 930 MiB to 475 to 510.

## PostgreSQL

PostgreSQL 18 had two standbys, one of them synchronous, and a Java worker that commits batches of up to 1,000. All shared 12 cores. Its clients each wait for their answer, so their number sets its rate. Its books matched in every run.
A sweep of 20 s a step, in which the CPUs waited 457 s, gave these rates, with p99 in ms:

| Clients | 100 | 200 | 400 | 800 | 1,200 |
| --- | --- | --- | --- | --- | --- |
| One fee row and one tax row | 3,838; 67 | 6,650; 67 | 11,055; 78 | 11,561; 196 | 10,778; 271 |
| Those rows striped | | 2,925; 213 | 4,522; 220 | 7,403; 271 | 9,187; 309 |

The first set-up then ran for 30 s a step, in turn with `peer.json` on the same cores (5a91d68f). No run waited over 5 s.

| | Checkouts a second | p99, ms | CPU |
| --- | --- | --- | --- |
| PostgreSQL, 400 clients | 8,476; 11,332; 10,602 | 105; 74; 80 | 884; 705; 748 |
| PostgreSQL, 550 clients | 10,267; 13,169; 12,965 | 119; 91; 88 | 803; 638; 676 |
| 0.7.0 | 55,000, all accepted | 66; 71; 67 | 132; 129; 137 |

Release 0.7.0 was then offered 66,000, which is five times the best of those (0a47941ac, on another machine of the kind; waited 1 and 0). It accepted all, and added **118** and 92 ms at p99. So five times passed one run of two, and 4.2 times all three.

PostgreSQL's best rate within 100 ms was 13,169, and a few more clients might add a little. Its p99 is the whole time until final. Ours is added time, behind a gateway that answers at once.

### At four times its peak

With no limit on latency, PostgreSQL [carried about 22,500](figures-0.5.0.md#against-postgresql). Release 0.5.0 collapsed at four times that, so we offered 90,000.

| Waited | Accepted | Added | Cores in use | What the trace shows |
| --- | --- | --- | --- | --- |
| 1,265 (04fa76cb) | 44.6% | 2,134 / 5,444 | 8.0 | The gateway's hop took 588 ms of a typical checkout, and a call 419 in the mean. The generator's own lag was 113 ms |
| 1 (5a91d68f) | 99.98% | 104 / 2,701 | 9.9 | It kept up until second 80, with submits within 60 ms, and refused most by second 90. The slowest spent 1,133 ms in the gateway's hop, and 1,089 in being refused |
| 0 (0a47941ac) | All | 125 / 323 | 9.8 | No collapse. The simulated gateway's busiest thread took 65% to 96% of a core. Neither tool stalled for memory, and no node paused for over 25 ms |

The first run looks like that of 0.5.0, whose calls averaged 478 ms, and its host took a sixth of all CPU time. In both of our collapses, the gateway's hop was the largest but for refusals, and the nodes had cores to spare on average.
So we suspect the simulator, whose busiest thread is nearly full at this rate. That isn't proven, because the run that watched it didn't collapse. We also guessed at its hash tables, which all grow at once, but they do so at another second.

## The baseline

Commit 5b2f0ef, with its own tools, passed `sale.json` at 8,000 on 12 cores, with 18 / 55 ms and 1,125 µs (waited 1). That is a step more than [it first did](baseline.md). At 12,000, beside another cluster, it missed with 50 / 151 ms and 786 µs (waited 70).
Release 0.7.0 passed 48,000 on as many cores, which is **six times the baseline's passing rate,** and four times one that it missed. Each was run once, and neither's highest rate was sought.
