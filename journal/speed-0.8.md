# The aims for speed in 0.8

Release 0.7.0 had three gaps. This page marks each aim as met or missed, and the linked entries have the tables from before and after, the methods and each change's own gain.

| Gap | Aim | Verdict | What was measured |
| --- | --- | --- | --- |
| Many machines mostly wait | The typical wait is within twice the floor's on 200 machines or more | **Met,** in one run of each | [On 198 machines](fan-in.md#before-and-after-on-300-machines-of-one-core-in-ten-zones) it is below the floor's. On 300, where the floor gave no report, it fell to a sixth |
| | 24 machines of four cores accept 99.9% of 200,000 a second | **Missed** | [93%, before and after](fan-in.md#24-machines-of-four-cores-at-200000-a-second) |
| Few machines are busy | A realistic order takes 220 µs, so that six cores accept 99.9% | **Missed** | By their parts, [the shards](shard-cpu.md) gave about 14 µs, [a long sale's sealing](sealing-once.md) 8 to 20 more, and [the fronts](front-reads.md) 2 to 7. [Whole runs on six cores](figures-0.8.0.md) show no gain |
| | `opening.json` passes on 12 cores | **Missed** | [In one pair of runs](figures-0.8.0.md) the plateau passed, and the burst, [the outage](the-opening.md) and the return didn't |
| The tail | At twice the capacity, accepted checkouts add 500 ms at p99 | **Missed** | [1,307 ms from the accepted attempt,](short-turns.md#measured) and three designs gained nothing |
| | `sale.json` adds at most 100 ms on six cores, in every run | **Missed** | [130 ms on the calmest host,](#the-plain-and-the-quiet-sale) where 0.7.0 added 108 |
| | Renewing connections holds no call up | **Met** | [Its test](bugs/renewal-stalls-gateway-calls.md) |
| | A burst's wait in the gateway's hop is explained | **Met** | It is [the simulated gateway's cold code](burst-gateway-hop.md) |

## The plain and the quiet sale

Three nodes had six cores of a virtual AMD EPYC with 32, and the tools had six more. **Another cluster ran on the other 20,** and the host had other tenants. *Waited* is the time that all 32 waited for the host in that round, in seconds.
The builds took turns within each round, with the tools of 8234ab24f. *Unpaced* is that commit with a longest wait of 0 in [`ReadPace`](front-reads.md). Each run with figures accepted everything and had a clean audit.

```sh
./tpay bench workloads/sale.json --base 25000 --server-cpus 20-25 --tool-cpus 26-31
```

| Added p50 / p99 in ms; CPU in µs | 0.7.0 | 8234ab24f | Unpaced |
| --- | --- | --- | --- |
| Waited 134, in a round of 588 s | 50 / **108**; 230 | 48 / **130**; 223 | 56 / **160**; 234 |
| Waited 1,619, in a round of 603 s | No report within 200 s | 164 / **438**; 237 | 42 / **135**; 222 |
| Waited 1,589, in a round of 611 s | 83 / **304**; 240 | No report within 200 s | No report within 200 s |

No run met the 100 ms. The host decided two rounds of three: in the run that added 438 ms, the load generator itself lagged by 52 ms at p99, against 3 to 10 in the others. The calm round shows no cost of `ReadPace`, so it stays, but one round **doesn't settle** that.

| `sale-quiet.json` at 500, likewise | 0.7.0 | 8234ab24f |
| --- | --- | --- |
| Waited 7, in a round of 279 s | 5.5 / 13.1; 4,594 | 4.7 / 9.2; 4,533 |
| Waited 19, in a round of 276 s | 6.0 / 12.8; 4,739 | 4.9 / 9.9; 4,549 |
| Waited 656, in a round of 295 s | 10.6 / **43**; 4,941 | 20.3 / **56**; 4,642 |

On a calm host the quiet sale adds about a quarter less at p99 than before, and both builds keep its limit of 15 ms.

## What stands in the way

**Most misses have one cause, which is the CPU that a checkout takes.** By their own estimates, [the outage](the-opening.md#what-stands-in-the-way) and [the 24 machines](fan-in.md#24-machines-of-four-cores-at-200000-a-second) each need about a fifth less, and 220 µs is a seventh less than six cores take.

Both profiles are flat. The one large part that isn't needed by a checkout itself is [the followers' applying](shard-cpu.md#what-stands-in-the-way). Ending that needs another kind of failover, and replicas could then no longer [check each other](replicas-that-differ.md), so we kept it.

In overload, [a shorter wait costs sales](short-turns.md#what-stands-in-the-way), and only the slowest node sheds load for the ledger shard that every checkout waits for.
