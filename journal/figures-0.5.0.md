# The figures of 0.5.0 and 0.6.0

These are the runs that the manual gave until 0.7.0, with some of its development builds. [Performance](../docs/reference/performance.md) has the present ones.

The goal is a sale of 25,000 checkouts a second, with at most 100 ms of
[added latency](../docs/reference/load-testing.md#what-is-measured) at p99. Results that miss a goal are in bold.

The figures are from development builds of 0.5.0, unless they name another release. Unless a section says otherwise, three nodes ran with three replicas,
fsync on and no archive, on one virtual machine with 32 vCPUs of an AMD EPYC. "Cores" counts all nodes together, and the
gateway and load generator had other cores.

A list gives each run. Single runs are rough, because the machine's host had other tenants. The design journal has
[earlier releases' figures](figures-0.3.0.md).

## A steady sale

```sh
./tpay bench workloads/sale.json --base 25000 --server-cpus 0-5
```

Release 0.6.0 and a build of 0.7 (1c6ab4e8) ran in turn at 25,000 a second on six cores, with both workloads cut to 60 s and played side by side. Every audit was clean.
So short a run compresses no history.

| Workload | Release | Accepted | Added p50, ms | Added p99, ms | CPU for a completed checkout, µs |
| --- | --- | --- | --- | --- | --- |
| `sale.json` | 0.6.0 | 99.9% or more | 71; 56; 80 | **232; 193; 248** | 256; 249; 249 |
| | 0.7 | 99.9% or more | 39; 46; 62 | **110**; 98; **137** | 224; 233; 243 |
| `sale-real.json` | 0.6.0 | **69%; 80%; 70%** | 783; 695; 622 | **3,627; 3,414; 3,521** | 395; 338; 387 |
| | 0.7 | 99.9% or more; **99.8%; 91%** | 392; 995; 1,852 | **1,157; 4,037; over 1% never saved** | 259; 272; 303 |

The CPUs waited 28, 58 and 201 s for the host in the runs of 0.6.0, and 1, 4 and 40 s in those of 0.7, which flatters 0.7.

## Separate machines

**The goal is missed on separate machines.** These were virtual machines 1 to 3 ms apart, whose network ran through a
tunnel that took 1.3 of four cores under load. `tpay load` played `sale.json` without refunds and payouts from other
machines, and seconds 30 to 60 count.

The *floor* is [a program for comparison](floor.md) that makes only a checkout's network calls and synced
writes. It ran on the same machines.

| Nodes × cores | Checkouts a second | Accepted | Added p50, ms | Added p99, ms | The floor's p50 / p99, ms | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| 3 × 4 | 25,000 | 99.9% or more | 160; 159 | **570; 411** | 45 / 108 | About b56713ee, with the change of 892855dd |
| 24 × 4 | 200,000 | **92%** | 1,517 | **6,562** | | 933a01f1, with the changes of 5a34d9f2 |
| 201 × 1 | 25,000 | All | 358 | **1,098** | 248 / 503 | 5a34d9f2, with the change of 892855dd |

The product's audits in the table were clean. A third run on three nodes is left out, because its audit didn't end in
the time allowed. [The journal](separate-machines.md) has every trial. Each of these was run once, with a
clean audit:

- One of three nodes lost power for 16 s (338e1162). **Only 95.7% was accepted meanwhile,** and the slowest checkout
  took 14 s.
- The 24 nodes shrank to 6 in 91 s, and accepted all of 10,000 checkouts a second meanwhile.
- A zone with 21 of the 201 nodes lost power. Every checkout was accepted, and the slowest took 13.7 s.

This release hasn't run on more than 201 nodes.

## Capacity

This is the [capacity](../docs/reference/load-testing.md#find-the-capacity) of three one-core nodes in checkouts a second, from
`bench --ramp --server-cpus 0-2`. The two releases ran in turn.

| Workload | 0.4.0 | 0.5.0 | Ratio of medians | Commit |
| --- | --- | --- | --- | --- |
| `sale.json` | 14,117; 13,017; 16,317 | 27,900; 27,900; **none** | **1.98**, where the goal is 2 | 38f918ba |
| The same, within 100 ms at p99 | None; none; 7,883 | 15,900; 16,500; none | | 38f918ba |
| `sale-real.json` | 5,700; 6,300; 6,300 | 9,400; 17,000; 14,600 | 2.3 | 65589df5 |

"None" means that no step of the ramp qualified. In the third run of 0.5.0 with `sale.json`, the ramp began at 9,900,
and the CPUs waited 560 s for the host. In all other runs they waited at most 2.2 s. The run of 9,400 began to refuse
early, and the cause wasn't traced.

Offered twice their capacity of 21,350 by `overload.json`, such nodes accepted about 24,000 a second, and stopped
refusing within 4 s after the load fell (c22e4786).

At the top of the three ramps of `sale-real.json`, they were offered 23,060 a second. They accepted 126%, **73% and
87%** of their capacity, where the goal is 90%. In `overload.json` with such checkouts, they completed 117% of a
`--base` of 11,400 (before 2151d34c). **At 14,000 they completed only 72%,** and a submit's p99 was still **239 ms**
afterwards (2151d34c). Each is one run, beside a second cluster.

## Against PostgreSQL

The goal is four times the rate of PostgreSQL 18 doing the same work in batches, and **it is missed.**
`bench workloads/peer.json` ran in turn with it on 12 cores (f6010e7c). Tests shared the disk and some of the tools'
cores. PostgreSQL's harness isn't in this repository.

| System | Offered a second | Completed a second | Accepted | p99 until final, ms | CPU for a checkout, µs |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL | | 22,615; 22,391; 23,213 | | 987; 1,059; 990 | 474; 463; 462 |
| 0.5.0 | 90,500; 72,800; 75,500 | 50,550; 72,846; 75,509 | **60%**; all; all | **17,809**; 135; 147 | 201; 132; 130 |

The first run was offered four times PostgreSQL's rate. The other two carried 3.25 times, but added **120 and 136 ms**
at p99. Every audit was clean.

PostgreSQL had 8,000 clients that each waited for their answer, so its p99 is mostly queueing. The p99 of 0.5.0 leaves
out checkouts that it never accepted. Its first run kept up for about 15 s and then fell far behind. The cause wasn't
traced, and may be the simulated gateway, whose calls averaged 478 ms.

## One ledger shard

With `--ramp --base 90000 --ledger-shards 1` on 18 cores, `sale.json` reached 69,750 checkouts a second, and 48,750
within 100 ms at p99 (fb75c74f). Expect about a quarter of that if most legs have pending funds, which is an estimate
from their CPU cost.

## Failures

These are runs of `bench workloads/sale.json --disrupt KIND --base 7000` on six cores, in turn with 0.4.0. Two clusters
ran at a time, on one disk. Times are in ms, and 0.5.0 (338e1162) refused no checkout.

| Measure | 0.4.0 | 0.5.0 | Goal |
| --- | --- | --- | --- |
| The slowest write at a crash | 999; 1,530; 942 | 94; 152 | 300 |
| Added p99 of checkouts that began 1 to 10 s later | 169; 1,612; 189 | 43; 84 | 100 |
| Added p99 of all checkouts that ended then | 2,288; 2,873; 2,433 | 1,802; 1,634 | |
| Added p99 while the node rejoins | 139; 159; 283 | 47; 117 | 150 |
| The slowest write at a freeze | 979; 943; 910 | 339; 439 | 450 |
| Added p99 in a rolling restart | 570; 1,762; 528 | **388**; 67; 89 | 150 |

`sale-node-down.json` at 25,000 on 12 cores **passed only one run of three.** While the node was down, it added 2,118;
73; 154 ms at p99, and the first run refused 1.6%. The host was very busy during the first run of each series.

`sale-cut-off.json` at 7,000 on 12 cores cuts one node off for 30 s, while clients still reach it. Checkouts that began
from 2 s on added 41; 55; 45 ms at p99, repeats included, where the goal is 250. With 0.6.0 they added 2,234; 2,124; 2,363.

`bench workloads/power-return.json --base 7000 --tls` kills all three nodes, of four cores each. After they started again, clients were
refused for **9; 11; 26 s, where the goal is 8** (4f5fc4a0, beside another cluster on the same disk). The longest wasn't traced. With 0.6.0, on another day, it was 14; 15; 14 s. [The journal](restart-time.md) says where the time goes.

A brownout with node faults at 25,000 a second on 12 cores passed, and everything was final 25.6 s after it ended (4f5fc4a0, one run).

`scripts/drill.sh gateway-outage 25000` silences one of two gateways for five minutes. On 12 cores, every checkout was
accepted, with 31 ms added at p50 and 94 ms at p99 (b56713ee, one run). Checkouts that were in doubt finished at the
other gateway in 14.6 s, and everything was final 38.6 s after the outage ended.

## The archive

A checkout waits three times for a synchronous archive, each time for two writes side by side. Earlier releases
waited for six writes in a row (0.6.0) or for two (0.5.0).

These are runs of `bench workloads/sale.json --base 1000` with `--archive`, `--bucket` and `--trailing`. Unless a row says otherwise, the nodes and
tools shared 8 cores of a busy machine. The folder was on the local disk, and the bucket was SeaweedFS on loopback, so a
distant store adds a round trip for each write.

| Archive | Added p50, ms | Added p99, ms |
| --- | --- | --- |
| None | 4; 3 | 16; 12 |
| None, in 0.6.0 | 5 | 19 |
| Synchronous, in a folder, in 0.6.0 on 12 cores | 35; 37 | **171**; 62 |
| The same in 0.7 (4f5fc4a0), in turn with it | 23; 22 | 71; 41 |
| Synchronous, in a bucket, in 0.5.0 | 83 | **125** |
| Trailing, in a folder | 4 | 15 |
| Trailing, in a bucket | 4; 3 | 15; 13 |

At 25,000 a second on 12 cores, with `sale.json` cut to 60 s, the busy machine's noise hid the archive's effect on p99
(b56713ee).

| Archive | Added p50, ms | Added p99, ms | CPU for a checkout, µs |
| --- | --- | --- | --- |
| None | 25 | **220** | 305 |
| Synchronous, in a folder, in 0.5.0 | 40 | **105** | 343 |
| Trailing, in a bucket | 30 | 98 | 348 |

### Losing every node

```sh
WORKLOAD=workloads/marketplace.json BUCKET=URL RAMP_S=20 WARM_S=320 OUTAGE_S=130 CORES=3 scripts/drill.sh take-over 7000
```

This destroys all nodes during a sale, and restores them from a synchronous archive. With 2.17 million checkouts, or 4.4
GB of history, the new cluster was promoted 96 s later (56b3b39a, one run). That time grows with the history.
In 0.6.0, a take-over at 500 a second accepted every checkout after its promotion (fe7d197a, one run).


When `scripts/drill.sh trailing 6000` killed all nodes, the trailing archive was 0.4 s behind.  Beside a slow
store it [can lose more than the 5 s](bugs/trailing-archive-loses-more.md) that are the goal.

### Losing the store

`OUTAGE_S=300 CORES=4 scripts/drill.sh store-outage 1000` takes a synchronous archive's store away for five minutes. In
one run, refusals began in the third second, and a node's live heap stayed at 54 to 55 MiB. Everything was final 6 s
after the store returned.

## Storage

In 0.7 (6a1c7fd1), a checkout of `sale-real.json` took 532 bytes on each replica, compressed and with its index. That was counted in a backup of 226,521 checkouts.
A run that was overloaded gave about 560, and 0.6.0 took 1,153.

About 43 of those bytes never leave the disk. In one run of `scripts/drill.sh budget` with 250 MB for each node, the disks held at most 261 MB of a history of 411 MB.

## Other calls

`CORES=1 scripts/finance-drill.sh calls 2` times each call on three idle one-core nodes of a shared machine, with a
gateway that answers in 1 to 2 ms. These are the medians of one run (fa3f1417).

| Call | Time |
| --- | --- |
| A capture, release, refund or payout, until it is final | 1 to 17 ms |
| A page of 1,000 statement lines, payouts, refunds or events | 8 to 12 ms |
| A page of 10,000 journal entries | 43 ms |
| The trial balance or a summary | 9 to 11 ms |
| `verify`, with 250 MB of history | 5 s |
| A payout run to 282,298 sellers | 13 s |
