# The figures of 0.8.0

**The question.** What did [the work on speed](speed-0.8.md) gain on one machine, against [release 0.7.0](figures-0.7.0.md)? The opening waits less around a failure, and still fails. Six cores take as much CPU for a realistic order as before.

## Method

Each comparison ran on a virtual machine that ran nothing else, an AMD EPYC with 32 vCPUs, though its host had other tenants. *Waited* is the time that all 32 waited for the host during a run, in seconds.
Release 0.7.0 (0181601a) and the new build ran in turn, both with the new build's tools and workload files, through `TPAY_NODE_LAUNCHER`. Every run is the whole workload with its audit, and every audit was clean.
Added times are p50 / p99 in ms, from the first attempt, and *never* means that over 1% weren't seen final. CPU is in µs for a completed checkout. Nothing was tuned for these runs.

## Realistic orders on six cores

```sh
./tpay bench workloads/sale-real.json --base 25000 --server-cpus 0-5 --tool-cpus 8-30
```

| Build | Waited | Accepted | Refused at least once | Added | From the accepted attempt | Submit p99 | CPU | Cores in use |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 1.5 | All | None | 258 / 661 | 258 / 661 | 208 | 260 | 5.8 |
| 2bf878d05 | 1.1 | All | 1.6% | 270 / 2,339 | 267 / 1,236 | 360 | 258 | 5.7 |
| 0.7.0 | 0.8 | All | None | 315 / 1,073 | 315 / 1,073 | 337 | 257 | 5.7 |
| 2bf878d05 | 0.6 | All | None | 159 / 516 | 159 / 516 | 164 | 257 | 5.7 |
| 0.7.0 | 0.8 | **97.9%** | 21.8% | 772 / never | 668 / 2,088 | 501 | 272 | 5.8 |
| 2bf878d05 | 1.0 | All | 0.2% | 231 / 1,201 | 231 / 1,180 | 355 | 257 | 5.8 |

**All six miss the limit of 100 ms, and the new build misses the aim of 220 µs.** It accepted everything three times, but 0.7.0 did so twice. The 80% to 90% that 0.7.0 accepted before were measured beside another cluster, so the difference from those is no gain of the new build.

These runs show no gain in CPU. Nodes that are nearly full use about 5.7 cores either way, so a small saving would show as less waiting. The new build's median was lower in two pairs of three, and the ranges overlap.

## The opening on 12 cores

```sh
./tpay bench workloads/opening.json --nodes 6 --base 25000 --server-cpus 0-11 --tool-cpus 12-30
```

**Each build ran once,** 0.7.0 (waited 6.4) and then 4695335cd (waited 7.8). Earlier runs of 0.7.0 differed from each other by more than these two do. **Both fail,** and misses are bold.

| | Build | The burst, 42 to 80 s | The plateau, 90 to 195 | Two nodes down, 205 to 300 | They return, 300 to 400 |
| --- | --- | --- | --- | --- | --- |
| The limit on each p99 | | 250 | 100 | 250 | 250 |
| Accepted | 0.7.0 | All | All | All | All |
| | New | All | All | All | 99.977% |
| Added p99 | 0.7.0 | **514** | 98 | **738** | **991** |
| | New | **274** | 88 | **396** | **772** |
| Submit p99; read p99 | 0.7.0 | 161; 167 | 33; 33 | 219; 221 | **300; 304** |
| | New | 95; 97 | 32; 32 | 122; 124 | **262; 279** |

| | 0.7.0 | New |
| --- | --- | --- |
| The plateau's added p50 | 44 | 42 |
| Its CPU, and cores in use | 466; 10.4 | 439; 9.8 |
| Added p99 of those that met the kill, with a limit of 5,000 | 3,340 | 2,439 |
| Refusals | 6,532 in the 10 s after the kill, and 1,620 from second 330 to 340 | 4,177 from second 300 to 330 |
| The slowest write from second 300 to 320, in ms | 649 | 2,056 |
| Checkouts never accepted, of 9,539,474 | 0 | 584 |
| A node's peak resident memory, MiB | 2,624 | 2,680 |

The new build did worse in the first seconds after the return, and we didn't find out why.

The hops are [the tracer's](tracing.md), in ms: the mean of the middle tenth of checkouts, and of the slowest 1%.

| Typical / slowest | Build | The burst | The plateau | Two nodes down | They return |
| --- | --- | --- | --- | --- | --- |
| The client, the node and the leader, both ways | 0.7.0 | 16 / 56 | 7 / 14 | 26 / 97 | 11 / 166 |
| | New | 19 / 36 | 8 / 14 | 15 / 31 | 11 / 517 |
| To the gateway and back, twice | 0.7.0 | 34 / 134 | 11 / 20 | 38 / 120 | 17 / 107 |
| | New | 32 / 62 | 12 / 25 | 25 / 41 | 19 / 155 |
| Waiting for four rounds to start | 0.7.0 | 29 / 139 | 8 / 26 | 63 / 224 | 22 / 314 |
| | New | 26 / 75 | 7 / 21 | 28 / 169 | 17 / 169 |
| The four rounds | 0.7.0 | 45 / 149 | 13 / 32 | 107 / 283 | 33 / 370 |
| | New | 42 / 86 | 12 / 25 | 50 / 212 | 26 / 198 |
| The outbox, and the ledger and back | 0.7.0 | 25 / 110 | 6 / 20 | 39 / 118 | 15 / 209 |
| | New | 22 / 49 | 6 / 15 | 16 / 66 | 12 / 80 |
| **All** | 0.7.0 | 149 / 587 | 46 / 112 | 273 / 841 | 98 / 1,165 |
| | New | 141 / 308 | 44 / 100 | 135 / 519 | 84 / 1,119 |

## Not run

There was no time for `sale.json`, the quiet sale, the hot seller alone or large carts. So these runs don't say whether `sale.json` adds at most 100 ms on six cores in every run.
