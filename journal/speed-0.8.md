# The aims for speed in 0.8

Release 0.7.0 had three gaps. This page marks each aim as met or missed, and the linked entries have the tables from before and after, the methods and each change's own gain.

| Gap | Aim | Verdict | What was measured |
| --- | --- | --- | --- |
| Many machines mostly wait | The typical wait is within twice the floor's on 200 machines or more | **Met,** in one run of each | [On 198 machines](fan-in.md#before-and-after-on-300-machines-of-one-core-in-ten-zones) it is below the floor's. On 300, where the floor gave no report, it fell to a sixth |
| | 24 machines of four cores accept 99.9% of 200,000 a second | **Missed** | [93%, before and after](fan-in.md#24-machines-of-four-cores-at-200000-a-second) |
| Few machines are busy | A realistic order takes 220 µs, so that six cores accept 99.9% | **Missed** | By their parts, [the shards](shard-cpu.md) gave about 14 µs, [a long sale's sealing](sealing-once.md) 8 to 20 more, and [the fronts](front-reads.md) 2 to 7. [Whole runs on six cores](figures-0.8.0.md) show no gain |
| | `opening.json` passes on 12 cores | **Missed** | [In one pair of runs](figures-0.8.0.md) the plateau passed, and the burst, [the outage](the-opening.md) and the return didn't |
| The tail | At twice the capacity, accepted checkouts add 500 ms at p99 | **Missed** | [1,307 ms from the accepted attempt,](short-turns.md#measured) and three designs gained nothing |
| | `sale.json` adds at most 100 ms on six cores, in every run | **Missed,** since nothing shows it | It wasn't run after these changes |
| | Renewing connections holds no call up | **Met** | [Its test](bugs/renewal-stalls-gateway-calls.md) |
| | A burst's wait in the gateway's hop is explained | **Met** | It is [the simulated gateway's cold code](burst-gateway-hop.md) |

## What stands in the way

**Most misses have one cause, which is the CPU that a checkout takes.** By their own estimates, [the outage](the-opening.md#what-stands-in-the-way) and [the 24 machines](fan-in.md#24-machines-of-four-cores-at-200000-a-second) each need about a fifth less, and 220 µs is a seventh less than six cores take.

Both profiles are flat. The one large part that isn't needed by a checkout itself is [the followers' applying](shard-cpu.md#what-stands-in-the-way). Ending that needs another kind of failover, and replicas could then no longer [check each other](replicas-that-differ.md), so we kept it.

In overload, [a shorter wait costs sales](short-turns.md#what-stands-in-the-way), and only the slowest node sheds load for the ledger shard that every checkout waits for.
