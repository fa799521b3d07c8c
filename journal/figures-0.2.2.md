# The figures of 0.2.2

[Performance](../docs/reference/performance.md) has the present ones.

Figures are of version 0.2.2 unless they name a commit. All have three nodes on one machine, three replicas, fsync on, default settings, one gateway
request for each operation, and an audit of every checkout, which was clean in every run. The machines are virtual, with 32 vCPUs of an
AMD EPYC and one virtual disk, on hosts with other tenants. The gateway and the load generator ran on the other CPUs. In the steady runs they used
up to about 8 of them, and sent up to 3 ms late at p99. In the spike, that was 12 CPUs and 7 ms.

```sh
./tpay bench workloads/sale.json --base 25000 --server-cpus 0-11
```

*Added* is the time from submit to completed, less the time that the gateway was at work. A run passes only if that is at
most 100 ms at p99. *Stolen* is how long the vCPUs waited for the host. Times are in ms, and lists give every run in order.

**These machines' speed varies from hour to hour**, and near its limit the p99 varies more. Compare only runs that were made in turn.

## The main job, on 12 cores

| Workload | Base | Completed a second | Added p50 | Added p99 | CPU a checkout | Stolen, s | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `sale.json` | 25,000 | 22,200 | 37, 36, 46 | 82, 77, **105** | 452 us | 9, 4, 23 | 2 of 3 |
| | 35,000 | 31,100 | 51, 51, 55 | **124, 120, 126** | 347 us | 2, 1, 3 | none |
| `sale-hot-seller.json` | 25,000 | 22,200 | 38, 30, 40 | 87, 67, 88 | 446 us | 8, 3, 9 | 3 of 3 |
| `peer.json` | 45,000 | 45,000 | 53, 38, 32 | **244**, 81, 74 | 219 us | 45, 4, 2 | 2 of 3 |

Misses are in bold. [A later table](#the-same-runs-on-three-commits) has more runs, of the commits just before.
A tenth of the sale's cards are declined, so it completes less than its base. CPU is the median, and counts all replicas. It falls as
the load rises, because batches grow. [The profile](cpu-budget.md#what-limited-022) is flat.

| Beside, on the same cores | Checkouts a second | p99 | CPU a checkout |
| --- | --- | --- | --- |
| The [`baseline`](baseline.md) commit, `sale.json` at 10,000 | 8,900 | **119** added | 960 us |
| The same at 7,000 | 6,200 | 68 added | 1,268 us |
| PostgreSQL 18 with two standbys and batches of 1,000, in turn with `peer.json` | 18,681; 22,130; 22,262 | 790; 763; 811 | 465 us |
| Restate 1.8.1, three nodes | 1,939 | 4,040 | 4,989 us |

So the two runs that passed at 45,000 are each 2.0 times the PostgreSQL run beside them. The other rows weren't run in turn with this version. Both peers do the work of `peer.json`, and their harness isn't part of this repository. They run closed loop at their peak,
so their p99 is mostly queueing, and they were held to no latency limit. PostgreSQL is flattered by having only the happy
path, no failover and no index of a seller's entries. All sides are flattered by loopback and nearly empty stores, and
penalised by three replicas sharing one disk.

## Overload, faults and a quiet day

| Workload | Cores | Base | Stolen, s | Result |
| --- | --- | --- | --- | --- |
| `sale-node-down.json` | 18 | 25,000 | 3 | Passes, with all accepted, and 58 added at p99 with the node down |
| `sale-callbacks.json` | 18 | 25,000 | 76 | **Misses** by 1 ms: 101 added at p99, for 680 us a checkout |
| `spike.json` | 18 | 25,000 | 7 | Passes. 63,700 completed a second during the spike, with submit p99 142, and 3.2 s added at p99 |
| `brownout.json` | 18 | 25,000 | 383 | Passes. 0.75 of the base completed, 1.6% throttled, 1.22 calls an operation, 63,226 unknown outcomes at the peak, all final 26 s after the heal |
| `faults.json` | 12 | 12,500 | 174 | Passes, through a pause, a cut, a wiped disk, an old disk and a kill of all nodes. All final 21 s after the heal |
| `sale-quiet.json` | 3 | 100 | 0, 0, 1 | Passes its 15 ms each time: 10.1, 9.5 and 10.4 added at p99, and about 5 at the median |

**Later code refuses a spike more slowly.** In turn with 0.2.2, which gave 350, 148 and 171, commit 2011ad9 had a submit p99 of
436, **688** and **717** during `spike.json`, against a limit of 500. It completed as many. On `sale.json` at 25,000, 7e515db added
**102**, 57 and **120** at p99 for 460 us a checkout, in turn with 88, 78 and **123** for 454 us. Each of those three misses had over 14 s stolen.

## A long run

`sale-15min.json` at 25,000 on 12 cores, 22.3 million checkouts. One run. One node was profiled for 20 s in the fifth minute.

| | From 30 to 90 s | The last minute |
| --- | --- | --- |
| Added p99 | 102, a **miss** | 94 |
| Stolen, s a minute | 34 | 4 |
| Completed a second | 22,224 | 22,258 |
| Memory of the largest node, MiB | 2,830 | 2,957 |

Memory rose by 3 MiB in the last three minutes. A checkout takes 540 bytes on each replica's disk. Afterwards, with no load, a killed node was ready again in 5.4 s, and all three from cold in 6.5 s.
A checkout costs a little more CPU at the end than at the start; [Long runs](long-runs.md) says why.

## What the other features cost

All are on in every figure above, except TLS. These are shares of async-profiler's samples in the long run, on the node that reads the settlement feed for all three. They leave out collection.

| | |
| --- | --- |
| Reconciliation | 3.8% |
| The hash chain, the statement index, events and finance | 1.6% |
| Keys, metrics and logs | 0.7% |

`--tls` on every connection wasn't timed on this exact build; [a later table](#the-same-runs-on-three-commits) has its cost on the commits before.

## Other calls

`node testing/blackbox/time-calls.mjs URL`, on the long run's store and on an empty one: one request at a time, each answer checked. Median / p99
in ms. Calls that wait until final include the simulated gateway, at about 25 ms a call.

| Call | Empty, HTTP/1.1 | Empty, HTTP/2 | 22 million, HTTP/1.1 | 22 million, HTTP/2 |
| --- | --- | --- | --- | --- |
| Checkout, until completed | 64.4 / 168.3 | 59.1 / 210.9 | 61.4 / 193.9 | 59.9 / 202.9 |
| Refund, until succeeded | 33.2 / 106.3 | 30.7 / 105.8 | 31.3 / 140.9 | 27.3 / 86.6 |
| Payout, until paid | 27.9 / 93.3 | 29.6 / 85.1 | 26.2 / 92.6 | 28.9 / 96.6 |
| Status of an old checkout | 1.0 / 3.2 | 1.0 / 3.2 | 0.9 / 1.7 | 0.8 / 1.5 |
| Status, 50 legs | 0.8 / 2.3 | 0.8 / 1.3 | 0.7 / 1.2 | 0.6 / 1.3 |
| Seller balance | 0.7 / 1.4 | 0.4 / 0.8 | 0.6 / 1.0 | 0.5 / 0.9 |
| Platform balance | 0.8 / 2.1 | 0.7 / 2.6 | 0.7 / 1.5 | 0.6 / 1.5 |
| Trial balance | 0.8 / 2.5 | 0.8 / 2.4 | 0.7 / 1.6 | 0.7 / 1.8 |
| A seller's payouts, 50 | 0.9 / 2.5 | 0.9 / 2.1 | 0.6 / 1.3 | 0.8 / 1.6 |
| Entries of an old checkout | 2.2 / 6.0 | 2.6 / 8.2 | 1.9 / 3.7 | 1.9 / 3.2 |
| Entries, 50 legs | 2.3 / 5.0 | 2.1 / 5.4 | 1.6 / 3.6 | 1.9 / 3.1 |
| Statement, 100 entries | 1.2 / 4.7 | 0.9 / 3.3 | 1.3 / 3.3 | 1.3 / 3.2 |
| Statement, 1,000 entries (200 when empty) | 2.1 / 6.1 | 2.1 / 6.4 | 7.5 / 11.2 | 8.2 / 14.9 |
| The same as CSV | 1.7 / 4.7 | 2.0 / 4.9 | 4.7 / 7.8 | 4.6 / 6.1 |
| Journal, 1,000 entries | 6.7 / 12.6 | 6.4 / 12.7 | 4.5 / 10.7 | 4.8 / 8.4 |
| Journal, 10,000 entries | 34.2 / 40.8 | 40.9 / 63.1 | 30.5 / 37.0 | 43.6 / 60.0 |
| Platform balance, beside an export | 1.8 / 7.6 | 1.6 / 6.2 | 2.3 / 10.2 | 2.2 / 8.7 |
| Refund of an old checkout, until saved | 2.5 / 9.2 | 2.1 / 4.8 | 2.9 / 7.2 | 2.4 / 6.2 |

## Statements and verification

Three nodes of 4 cores with 12 ledger shards, on the same machine.
`verify` ran beside another cluster's drill.

| | Result |
| --- | --- |
| A page of 100 from a random time, for a seller with 140,000 of the store's 82 million entries. Median / p99 of 300, twice | 3.4 / 6.2 ms; 2.9 / 6.3 ms |
| A page of 1,000, likewise, of 100 | 11.0 / 18.1 ms |
| `verify` of 7.6 million entries on three replicas each | 7.1 s |
| The same with about 11 million, beside 15,000 checkouts a second | 14.6 s. A typical second's submit p99 rose from 30 to 42 ms |

A page's work grows with the logarithm of the seller's entries. `JournalCostBenchmark` measures it on one shard.

## Payout runs

Three nodes of 4 cores, on the same machine, after 90 s of `sale.json`. The gateway took 450 ms at the median and 2 s at p99,
and declined 1%. One run each, beside another cluster's drill.

| Case | Result |
| --- | --- |
| 582,805 sellers, no other traffic | 31.0 s, with one gateway operation for each seller |
| 571,902 sellers, beside 15,000 checkouts a second | 35.1 s. No checkout was refused, and a typical second's submit p99 rose from 20 to 39 ms |

The last ten seconds or so are the wait for a few slow calls.

## The same runs on three commits

Nothing between these commits was meant to change the steady path, so the table mostly shows how much the machines vary. Each column had machines of its own.
Added p99 in ms, with the seconds stolen; misses are in bold. 0.2.2's own runs are [above](#the-main-job-on-12-cores).

| Workload | 36ee90d | 0.2.1 | e1a6e79 |
| --- | --- | --- | --- |
| `sale.json`, 25,000 | 80 (11), 93 (10), **147** (220) | 72 (3), **240** (1), 92 (10) | 85 (4), 63 (4), 69 (4) |
| 30,000 | **184** (30), **117** (4), **227** (219) | | **107** (4), **101** (5), 87 (2) |
| 35,000 | **170** (3), **156** (11), **154** (9) | **121** (2), **185** (8), **107** (3) | **212** (2), **114** (3), **125** (2) |
| `sale-hot-seller.json` | 83 (12), 89 (10), **152** (151) | | **153** (92), 57 (1), 69 (1) |
| `peer.json`, 45,000 | **113** (45), 74 (1), 79 (1) | **120** (6), 72 (3), 82 (3) | **117** (11), 68 (1), 75 (3) |
| PostgreSQL beside it, checkouts a second | 16,500; 18,979; 20,831 | 18,717; 24,007; 21,291 | not kept |
| `sale-callbacks.json`, 18 cores | 84 (20), 83 (5) | | 81 (25), 88 (13) |
| `sale.json`, 25,000, with `--tls`, for 5% more CPU | **136**, 98 | | 71 (1), 74 (1), in turn with 62 (2) and 60 (1) without |

`peer.json` missed in its first run in all four series, 0.2.2's included, and passed in the other eight. That run is the product's first on a new virtual machine, where memory
that is touched for the first time is slow. We haven't shown that this is the cause.
The 212 had one bad second, with submit p99 241 where the next worst was 72. One such stall in a minute is over 1% of the checkouts, and so sets the p99. The 240 may have been the same; its seconds weren't kept.

## Drills

`scripts/drill.sh` plays `sale.json` on real processes while it changes or breaks the cluster, and audits every checkout.
The machine is virtual, with 32 vCPUs of an AMD EPYC and one disk, and also ran the gateway and the load. **Every
audit below was clean.** *Accepted* is the share in the worst five seconds, with one retry after a refusal. No latency
limit applies, so these rates are above those of the main job. The runs are of 0.2.2, one each. [The drills](failure-drills.md#022) have their settings.

### More nodes (one machine)

![Rate by number of nodes](scaling-0.2.2.svg)

The rate rises steadily for 75 to 90 s, and the figure is the last five seconds in which 99% were accepted. It isn't held.

| Nodes of one core | Command | Checkouts a second | Of linear |
| --- | --- | --- | --- |
| 3 | `RAMP_S=89 HOLD_S=50 TOOL_CPUS=23-31 scripts/drill.sh steady 13500` | 11,100 | |
| 6 | likewise, with `NODES=6 TOOL_CPUS=26-31` and 27000 | 22,200 | 100% |
| 12 | likewise, with `NODES=12 TOOL_CPUS=12-31` and 54000 | 53,100, the top of the ramp | 120% |
| 24 | `NODES=24 RAMP_S=74 WARM_S=35 HOLD_S=40 scripts/drill.sh steady 72000` | 61,400 | 69% |

The runs of 3 and 6 nodes had another cluster beside them, so the larger ones' shares of linear may be too high.
With 24 nodes the machine is full: the gateway and the load used 7 of their 8 cores, and completions fell 23 s behind at p99. 100,000 a second has not been reached.

### Changes and failures (one machine)

| Drill | Nodes × cores | Rate | Result |
| --- | --- | --- | --- |
| `reshape`: 3 nodes to 6 and back | 3 × 1 | 8,300 | 99.9% accepted while growing, which took 45 s, and 100% while shrinking, which took 34 |
| `restart`: each in turn, once the last is ready | 3 × 4 | 22,000 | 100% accepted, and 273 ms added at p99. It took 78 s, and all leaders were back 14 s later |
| `failover` | 3 × 4 | 22,000 | The slowest write through another node took 1.0 s when one was cut off, 1.0 s when frozen and 0.9 s when killed. 100% accepted |
| `no-directory`, for 30 s | 6 × 1 | 3,000 | 100% accepted |
| `no-ledger`, for 60 s | 6 × 1 | 4,000 | 429 once the outboxes were full. One node's stopped at 88,000 entries. All final 12 s after the ledger's start |
| `two-down`: a restart while a node is dead, on 0.2.2 | 3 × 1 | 2,000 | The shards stopped until both were back. 65% accepted, and all final 17 s after the dead one's start |
| `zone`: 3 nodes killed | 9 × 1 | 6,000 | Slowest write 1.3 s. 100% accepted |
| `zone`: 10 nodes killed | 100, on 28 cores | 1,000 | Slowest write 1.0 s. 100% accepted. All served 32 s after the first started |

`no-ledger` and `two-down` are outages, so they end in `FAIL` for their accepted share.
The 100 nodes ran with `-Xmx400m -Xmn100m -XX:TieredStopAtLevel=1`. Killing a process doesn't drop its unsynced writes, as a power cut would.
