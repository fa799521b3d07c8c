# The figures of 0.3.0 and 0.4.0

These are the runs that the manual gave for those releases. [Performance](../docs/reference/performance.md) has the present ones.

Each had three replicas, fsync on and one gateway request for each operation. *Added* is the time from submit to completed, less the time that the gateway was at work.
0.3.0 showed `completed` one commit sooner than later releases do.

## Separate machines

These are virtual machines of an AMD EPYC, at least 3 ms apart, with the gateways and the load on others. Their packets go through a tunnel on their own cores,
which takes about 1.5 cores of four under load, so packets are much dearer than on a real network. Their speed varies, so each run is set beside one of
[the floor](floor.md), made in turn on the same machines. That program makes only a checkout's network calls and synced writes.

The workload is `sale.json` without payouts and refunds, cut to 60 s and measured over the last 30, played by `./tpay load` in several parts.
Clients don't know the placement. Times are in ms, from the worst part. CPU is the servers' own, in µs for each accepted checkout. Lists give every run in order.

| Servers × cores | Base | Program | Accepted | Added p50 | Added p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 3 × 4 | 5,000 | 0.3.0 | 100% | 54, 57, 52 | 145, 123, 108 | 743, 726, 739 |
| | | 0.2.2 | 100% | 92 | 187 | 733 |
| | | The floor | 100% | 22, 29, 20 | 39, 57, 40 | 311, 297, 314 |
| 3 × 4 | 25,000 | 0.3.0 | **84%, 74%, 64%** | 500, 683, 1,000 | 3,490, 3,633, 4,149 | 251, 293, 305 |
| | | 0.2.2, just after the third | **64%** | † | † | 315 |
| | | The floor | 100%, 100%, 99.6% | 62, 85, 98 | 251, 252, 434 | 89, 95, 94 |
| 24 × 4 | 100,000 | 0.3.0 | 99.95% or more | 645, 690, † | 1,968, 1,603, † | 368, 371, 364 |
| | | The floor | 100% | 159, 169, 154 | 408, 318, 298 | 99, 108, 103 |
| 24 × 4 | 200,000 | 0.3.0 | **68%** | † | † | 356 |
| 201 × 1 | 25,000 | 0.3.0 | 100% | 398, 542, 503 | 1,180, 7,623, 1,418 | 2,650 in the first |
| | | The floor, with relays | 100% | 338, 268, 260 | 910, 534, 508 | |

† The run was ended before its audit had finished. Every audit of the product that finished was clean. The rows of 3 and 24 are of commit 3755583. On 201 machines the first
run is of da842c0, and the others are of 27552d48 on other machines. All came before [a change to admission](admission.md#a-stall-is-a-silence) that refuses sooner near the limit.

**No row stays under 100 ms at p99.** The limit is the servers' CPU, with [no single cause](behind-the-commit.md#beside-the-floor).
On one-core machines, about 40% of it is the compiler, since such a run ends before they are warm.

## One machine

Unless a row says otherwise, three nodes on a virtual machine with 32 vCPUs of an AMD EPYC and one disk. The gateway and the load ran on the CPUs that the nodes didn't have.
Every audit was clean. Misses are in bold.

| Workload | Base, and cores | Commit | Result |
| --- | --- | --- | --- |
| `sale.json` | 25,000 on 12 | 22c5783e | 25 ms added at p50, and 61, 61 and 64 at p99. 464 µs a checkout, or 10.3 cores |
| | | 0.2.2, in turn | 34, 30 and 38 at p50, and 77, 66 and **102** at p99. 466 µs |
| `peer.json` | 50,000 on 12 | dac3b397 | All completed, but **295** ms added at p99. One run. Batched PostgreSQL 18 with two standbys did 14,219 a second just before, at a p99 of 1,056 ms, well below [its earlier runs](figures-0.2.2.md) |
| `spike.json` | 25,000 on 18 | 7e278433 | Passes. 66,000 completed a second, with a submit's p99 at 359, 269 and 204 ms |
| `sale.json` on six nodes, with `--slow-cpu 20` | 10,000 on 24 | bb5f0a65 | Passes, with all accepted. Added p99 was 2,337 ms in the first 10 s of the slow node, and 36 after |
| `far-apart.json`, with `--rtt 30` | 300, on a machine of 8 | bb5f0a65 | **215** ms added at p99, against a limit of 200. With `--zones 3 --leaders-near-clients`, 134 |
| `sale-quiet.json` | 100 on 3, of a machine of 8 | 7e278433 | Passes: 12.6 ms added at p99 |

**What the fixes of 0.4.0 cost.** `sale.json` at 25,000 on 12 cores, in turn on another such machine. Its host was noisy, and the audits' lines weren't kept. Lists give every run in order.

| Commit | Added p50, ms | Added p99, ms | CPU, µs a checkout | Seconds that the vCPUs waited for the host |
| --- | --- | --- | --- | --- |
| 0.3.0 | 41, 28, 27 | **104**, 68, 68 | 438, 467, 460 | 50, 5, 5 |
| 953d3108 | 37, 53, 50 | 94, **134**, **129** | 465, 438, 444 | 14, 44, 25 |

CPU for a checkout falls as the load rises, because batches grow. [The figures of 0.2.2](figures-0.2.2.md) also cover a long run, the other calls and the peers.

## Finance at the sale's size

Three nodes of two cores, which shared those six with the gateway and the command, on a machine that other work kept
overloaded. One run each, of 0.3.0 before its release. Trust the sizes more than the times.

| `scripts/finance-drill.sh ...` | Result |
| --- | --- |
| `settlement 10000000` | `reconcile FILE` on 10.2 million rows (1.4 GB, 2.55 million checkouts) took 123 s, with 371 MiB resident, and found no difference. About 25 s read the file, 70 s the journal, and 25 s compared them |
| `pending 8000000` | A node's live heap was 173 MiB at 1 million pending legs, 240 at 3 million and 198 at 7 million |
| | All fell due at one moment, shortly before the last were sold. 99% were released in eight minutes, with at most 273 MiB of live heap |
| `pending 4000000`, at a quieter time and before [a change to checkpoints](pending-funds.md#what-the-drill-found) | All were released in 75 s. A first page of 1,000 entries from a time in the middle of 8 million took 107 ms, cold |

## Search

Both runs shared a 32-core machine with other work, at a load average of 40 to 120. Times are in ms.

`SearchBenchmark FOLDER 20`, in `backoffice`'s tests, puts 20 million four-leg checkouts on **one** shard's real files, with no Raft or
network. A cluster spreads them over its shards, which search side by side. The cluster here is `./tpay up` after `peer.json` at 6,000 a second.

| Search | 20 million, cached: median / p99 | 20 million, history evicted from the cache: three runs | Three nodes, about 480,000: median / p99 |
| --- | --- | --- | --- |
| By operation | 13.6 / 18.8 | 247, 350, 365 | 6.0 / 15.6 |
| By shopper | 15.0 / 39.7 | 92, 137, 120, each just after the search above | 3.9 / 11.5 |
| A checkout's refunds | | | 2.2 / 6.6 |

The index costs a checkout 1.3 µs on its leader, and 30.5 bytes on each replica. In the cluster it had 79 of the nodes' 11,023
samples of Java code in Flight Recorder, or 0.7%.

## More machines

These are the machines and the workload of [the runs above](#separate-machines), with three replicas, and one run at each rate.

| Machines of 4 cores | Highest rate tried with 99.9% accepted | Of linear | A higher rate that failed | Added p50 / p99 ms, and the floor's |
| --- | --- | --- | --- | --- |
| 3 | 15,000 | | 25,000 | At 10,000: 159 / 1,400, and 21 / 54 |
| 6 | 20,000 | 67% | 30,000, with 98.6% | At 20,000: 250 / 754, and 36 / 71 |
| 12 | 60,000 | 100% | | |
| 24 | 100,000 | 83% | 200,000 | |

The steps between rates are coarse, and only the runs with times had their audits finish. Those were clean.

A cluster founded with 3 such machines was grown to 24 under 10,000 a second, twice. Its 12 checkout shards had become 96 within 35 s. It then
took 80,000 a second for 40 s, and removing 21 nodes took about 150 s. In the second run, 99.99% was accepted and under one request in 100,000 was refused.
**Neither audit had finished** four minutes after the load, which [may be too short for so many checkouts](bugs/audit-stalls-after-shrink.md). `scripts/drill.sh grow` does the same on one machine at a small size, [with a clean audit](splits.md#measured).

## 1,000 machines

One run of commit 63900ae: 970 servers of one core in ten zones, and 30 machines for the tools. [The journal](thousand-machines.md) has the method, and what went wrong.

| | |
| --- | --- |
| Serving after | 115 s |
| Two minutes at 25,000 a second | 99.9% accepted. **Cold nodes made the first 100 s very slow, and 776 of 5.9 million checkouts took over 60 s.** The last 30 s added 2.3 s at p99 |
| A zone of 97 nodes loses power | Three quarters of that second's writes were accepted, and the rate was back in the next. A submit's p99 was 3.9 s in the worst second |
| Its replicas are rebuilt after | 153 s. Two minutes later the sale added 1.5 s at p99 |
| An idle node's process | 3.7% of its core at the median, and 9.5% at most |
| A node under the sale | 20% of its core at the median, and 55% with the tunnel |
| `cluster status` | 4.7 s with the zone down, of which the request took 0.2 s |
| A page of events, breaks, debts, the journal or a search | 2.1 s at most |
| `verify`; `reconcile`; the audit | 12 s; 6 s; 109 s. The audit found nothing but those late checkouts |

## Rebuilds (one machine)

A node with 21 GB of history was replaced in 71 s under a sale of 2,000 a second, with no checkout refused. Its sources were in the page cache, and its orders were
large, so expect longer. [The journal](moves.md#the-speed-of-a-copy) has the command, and the runs with a wiped disk.
