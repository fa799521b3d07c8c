# What broke at each size

No separate machines could be had, so all of this is from one machine or from simulation. That leaves untested: a real
power cut, real networks, and the capacity of 1,000 nodes. "Shared" means that other work kept the same CPUs full.

## Simulation: 10, 100 and 1,000 nodes

This was at `23d7b5e`, with one seed each; `docs/scaling.md` has the present figures. Nothing failed. Whole placements, heartbeats and
the founder's answers had been bounded beforehand, from arithmetic: see `placement.md`.

- The directory's leader is the one node whose cost grows: 268, 614 and 3,101 packets a second.
- After a zone's loss the slowest write grew from under 3 s to under 5 s. A node without a replica of the shard finds a
  dead leader only by a 1 s timeout, and the directory could go on naming it for 6 s. It now believes the latest report.
  The effect of that wasn't measured.
- Outbox streams number checkout shards × ledger shards: 400, 9,600 and 96,000. At 1,000 nodes and 25,000 checkouts a
  second, nearly every batch would hold one entry, about 2,000 a second for each ledger leader. That is arithmetic, and the
  likeliest limit at that size.

## 3 to 24 processes with a core each

Peak accepted a second, three runs each, on an otherwise idle 32-core machine. In the first run of each commit the host
withheld CPU (160 and 41 CPU-seconds).

| Nodes | `13e325a` | `4d54bb3` |
| --- | --- | --- |
| 3 | 3,100; 8,348; 8,320 | 6,575; 7,734; 7,907 |
| 6 | 5,152; 15,527; 17,350 | 10,441; 16,526; 14,109 |
| 12 | 8,153; 36,187; 32,248 | 19,603; 24,133; 35,345 |
| 24 | 51,485; 50,792; 50,971 | 34,283; 45,925; 83,578 |

The spread is too wide to say why 24 nodes fall short of 80% of linear. The gateway and the load had 8 cores, and a
one-core node is still compiling after 40 s. Neither was ruled out.

## Changing a cluster under load (`4d54bb3`, shared)

- **3 one-core nodes grown to 6 and drained again, at 5,400 a second**, 70% of their peak. The audit was clean and the moves
  finished, but the accepted share in ten-second windows fell to 87% while growing and 67% while shrinking. The aim is 99%.
  Apart from the shared CPUs, the suspects are that copies are limited in number but not in bytes a second, and that a
  cold JVM is given leaders at once. At 1,000 a second (`2268386`), every checkout was accepted.
- **Ledger down for 60 s, a checkout node dead, then a rolling restart, at 500 a second.** The first try restarted a node
  before the dead one's replicas were rebuilt. Four shards stopped, as the restart rule says, so the audit couldn't read
  them and failed. `cluster remove` started them again. The second try waited for `cluster status` first, and its audit was
  clean. All checkouts were accepted for 55 s without the ledger, 69% in the worst window after its return, and 93% in the
  worst of the restart, which had one stall of 3 s whose cause is unknown.

## 100 processes (shared; 200 MB heaps, no optimizing compiler)

| Nodes | Idle CPU, median | Sockets, median / most | Resident memory |
| --- | --- | --- | --- |
| 10 | 8.2% of a core | 20 / 21 | 162 MB |
| 100 | 3.1% | 32 / 201 | 157 MB |

At `4d54bb3` a node's first platform balance failed after 4 s, and first reads took 1, 2 or 3 s. New connections were
losing the packets that came right behind the handshake. Small clusters hid it, since they dial little. I blamed the busy
machine twice before timing single reads. With the fix (`732c01b`) the first platform balance takes 0.1 to 0.4 s.

Then 300 checkouts a second ran for 50 s (`43d326f`), with a zone of ten killed for 10 s. The audit was clean, and each
node held about 210 sockets: one to and one from every other. Only 48% to 80% were accepted in each window, also before
the kill. The 16 CPUs were full and the generator itself lagged 1.6 s, so this says nothing about capacity or failover time.

# Again, audited, on a machine that ran nothing else

One run each of `scripts/drill.sh`. Cases marked + ran beside another drill, on other CPUs but the same disk. "Refusals"
are per 100 offered in the worst five seconds, and count retries too.

## Cold JVMs were the cause, more than copies

CPU by thread showed the optimizing compiler taking 47% of a one-core node, 25 s into a sale. So the old curve measured
warm-up, and the old "70% load" was an overload before any node joined (`16e8cca`+: 66% accepted in the first window).
Four clusters of 3 one-core nodes, side by side, were taken to 5,400 a second in 5 s (`874949c`):

| JVM options | Refusals in successive 10 s | Compiler's share | Lane's share |
| --- | --- | --- | --- |
| Default | 141, 96, 11, 0, 0, 3, 1, 0 | 30% | 51% |
| Inline level 6, small code 1000, hot size 120 (chosen, `5e7612f`) | 49, 4, 0, 0, 0, 0, 1, 0 | 10% | 62% |
| Level 4, 500, 50, fewer loop passes | 14, 2, 0, 0, 2, 3, 0, 1 | 4% | 68% |
| No optimizing compiler | 4, 8, 11, 1, 6, 17, 23, 7 | | 84% |

Larger nodes keep the default. On four cores the options helped a rolling restart (added p99 150 ms against 1,369), but
a steady 22,000 had 62 / 145 ms at p50 / p99 against 50 / 120 (`af03d8c`+).

## Rolling restart: `CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=28 TOOL_CPUS=12-31 ... restart 22000`

| Version | Refusals | Accepted |
| --- | --- | --- |
| Leaders leave together, and return within 6 s (`874949c`) | 46 | audit not finished |
| They return one at a time (`7f43aa5`) | 90 | audit not finished |
| The same, but the operator waits for them (`SETTLE=1`) | 10 | 99.3% |
| They also leave one at a time (`e2d9c41`) | 6 | 99.7% |

**Wrong guess:** pacing the return alone made it worse. The next node's SIGTERM then gave the cold one all its leaders
at once. Waiting works, but every operator and orchestrator would have to know, so the stopping node does the pacing.
The last run's load ended 2 s after the third node was ready, before its leaders had returned.

## Growing and shrinking

| Run | Refusals | Accepted |
| --- | --- | --- |
| `CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=22`, 15,400, before any fix (`16e8cca`) | | 99.8% |
| One core, `RAMP_S=15 WARM_S=45 HOLD_S=28`, 5,400, unpaced (`874949c`+) | 7 | 99.8% |
| The same, paced and with less inlining (`e2d9c41`+) | 5 | 99.9% |
| 8,300, which is 70% of the new peak (`af03d8c`+) | 3 | audit cut off by the time limit |
| The same, longer (`RAMP_S=25 WARM_S=35 HOLD_S=46`), beside five simulations | 13 | **98.7%**, 15 to 20 s after the new nodes started |

So the old code met 99% too, once warm and on a quiet machine, and these small histories can't show what the limit on
copying is worth. At 8,300 the worst windows come early in the growth. We suspect that a cold node takes a full share of
clients as soon as it is ready, which nothing paces. The four one-core runs' loads ended 5 to 17 s before the shrinking did.

## Failures

- `failover` at 22,000 (`CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=24`). At `16e8cca`+ the slowest writes took 1,478, 1,372 and 1,865 ms,
  and 85% were accepted when the killed node returned. At `af03d8c`: 1,418, 1,239 and 1,181 ms, and 99.5%. Other speed work came between.
- `no-directory` accepted 59% on cold nodes at 4,000 (`16e8cca`+), and 100% at 3,000 (`af03d8c`+). `no-ledger`, `two-down` and both
  `zone` runs are from `16e8cca`, and all but the 100 nodes are +. `two-down` had a clean audit once the dead node was back, so the
  earlier failure was only unavailability. It was still refusing half of its load when that ended, 15 s later.
- 100 processes (`NODES=100 ZONES=10 NODE_CPUS=28 TOOL_CPUS=28-31`) accepted 99.8% of 1,000 a second with no change to the code, so the
  48% above came from the shared CPUs. Each used 26% of a core for 10 checkouts a second, nearly all in its lane. We didn't profile that.

## The ceiling

The curve's 3, 6 (side by side) and 12 nodes are from `e2d9c41`, and its 24 from `af03d8c`. 24 nodes also held 45,000 for 20 s
(`874949c`), with an added p99 of 3 s. At `16e8cca`, 55,000 from cold never finished. 6 nodes of 4 cores held 55,000
(`7f43aa5`). 3 of 7 cores reached 76,600 on a ramp, unaudited (`e2d9c41`). At 70,000 each of them spent 0.9 cores collecting
garbage in its 2 GB heap, and the tools took 9 cores. A larger heap is the next thing to try.

**Unexplained:** three heavily overloaded runs (two restarts at 22,000 and that ramp) were still in the audit's last phase after 80
to 110 s, where others took 15 to 50, and were stopped. Two more timed out at `16e8cca` without saying where. Their audits are unknown.

That curve was 11,800, 22,200, 47,400 and 66,000. The 6 nodes of 4 cores added 337 ms at p99, and the 3 of 7 accepted 96.9% of 70,000.

# Version 0.2.1

All drills ran again, since small nodes had been given new settings. The settings are those above, with these differences. The ones marked † in
the manual ran at 36ee90d or 356dcff. `no-directory`, `no-ledger`, `two-down` and the 9 nodes' `zone` had the default settings, and ran beside each other or
five simulations. The second run of 3 nodes ran beside another drill, with 3 s stolen by the host where the first had 75.
Four drills also ran before the last change: `failover` accepted 99.1% with a slowest write of 1.4 s, `no-directory` 100%, and `two-down` 19%;
`no-ledger` and `two-down` were all final after 16 and 23 s. The curve was 13,300, 25,100, 53,100 and 61,400. Two drills showed faults.

## A drain that waited for the load to end

Three runs of `reshape` ended with "the sale had ended, so raise HOLD_S". We had seen that before, and taken it for a short test. With 40 s more of load after the
drain began, the drain took 36 s longer, and the logs showed 55 s in which no seat moved. It went on as the load stopped.

A seat can't move while it leads. A leader handed over only to a successor within 4 entries of its log, which is 4 to 13 ms, and each tick at which it wasn't put the hand-over off by 1 to 7 s.
A successor that is busier than the third replica always trails by more. The same rule kept a restarted node's leaders from it for 52 s in one run.

| Rule | `reshape` at 8,300 on one core: grown, shrunk | Accepted | Stolen, s | Simulated seeds that fail |
| --- | --- | --- | --- | --- |
| Within 4 entries at every tick (356dcff), `HOLD_S=46` | 63 s, 99 s | 99.1% | 123 | 9 of 12 of the first `busy-drain` |
| The same, `HOLD_S=70` | 70 s, 135 s | 99.9% | 18 | |
| Within 32, with no putting off, but only for a seat that is moving (210526a), `HOLD_S=70` | 43 s, 67 s | 99.8% | 303 | none of 24 |
| Within 32 for every hand-back | | | | 2 of 20 of the first `busy-return` |
| **That, put off only by a lapse of over a second** (0d5d469), `HOLD_S=46` | 35 s, 37 s | **97%** | 458 | none of 40 of each |

One append carries 32 entries, and MicroRaft's hand-over starts with one, so it needn't take longer. The last run missed 99% in one window, when the three nodes
were taking leaders and copies and single saves took 100 to 200 ms. The host was at its worst, but the quicker pace may have a part in it; one run can't tell.
On four cores (`HOLD_S=30`), shrinking went from 55 to 47 s, with all accepted. A hand-over that fails stops its shard for about 0.8 s, and is now likelier. We didn't count them.

## A restarted node refused its own share

`restart` at 22,000 missed 99%. The refusals came from the node that had just started, and lasted 8 to 12 s. In one run they fell in a straight line, and in the other they went on while saves took 30 ms.
That is the [door's](admission.md) rule against surges: one slow save on a cold JVM turned it on, and its "usual" rate was that of a node that hadn't been running.

| Door, with `HOLD_S=42` | Refusals in the worst five seconds after each start | Accepted | Added p99, ms | Stolen, s |
| --- | --- | --- | --- | --- |
| Before (356dcff), alone and with `HOLD_S=34` | 14, 12, 1 | 99.6% | 2,193 | 187 |
| Before | 18, 10, 3 | **98.3%** | 1,907 | 14 |
| At the first slow save, the average counts only the time since the first checkout (210526a) | 15, 0, 0 | 100% | 975 | 205 |
| **No rule against surges in a lane's first 10 s** (0d5d469) | 0, 0, 0 | 100% | 174 | 412 |

All but the first ran beside a `reshape`. The estimate probably lost because a cold lane gets through few requests before its first slow one. The price of the winner is that a node that starts into a real
spike has only the limit on its queues for 10 s, and that one stray checkout long before the clients uses the period up. [0.2.2 replaced it](admission.md#a-rise-is-not-overload).

## The whole machine is slower

6 nodes of 4 cores at 55,000 for 20 s, one after another. All were accepted each time.

| | Added p50 / p99, ms | Gateway and load, of 8 cores | Generator's lag, ms | Stolen, s |
| --- | --- | --- | --- | --- |
| 356dcff | 1,962 / 8,229 | 7.4 | 39 | 27 |
| 0.1.0, whose tools run on G1 | 71 / 260 | 7.0 | 173 | 13 |
| 356dcff again | 968 / 2,118 | 7.5 | 39 | 33 |
| 0d5d469, with its tools on G1 | 268 / 2,049 | 7.0 | 302 | 99 |

The nodes used 2.8 to 2.9 of their 4 cores in all four, and the tools were nearly full, so we suspected the gateway, which costs more on ZGC.
3 nodes of 7 cores accepted 39% of 70,000 in their worst window, against 96.9% before; that pair wasn't run in turn.
[Crossing the versions](#the-whole-machine-nodes-and-tools-crossed) came later.

# Version 0.2.2

## Three reasons why small nodes refused checkouts while they were reshaped

One-core `reshape` (`RAMP_S=25 WARM_S=35 HOLD_S=46`, 8,300) had missed 99% once, and we blamed the quicker hand-overs or the host. **Both guesses were wrong or beside the point.**
A throwaway build logged the cause of each refusal, each slow save, hand-over, copy and collection. In the stretches that we read, hand-overs took under 100 ms and none failed.

| Run | Accepted while growing | While shrinking | Why they were refused | Shrunk in | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 557e00c, which behaves as 0.2.1 | **98.5%** | 99.7% | Full queues, before any new node was ready | 45 s | 157 |
| The same with one move to a node at once, beside it | 99.8% | **98.4%** | The rule against surges, with submit p99 under 60 ms | 66 s | 157 |
| With the door's new rule (a50cbc7), alone | **94.1%** | **98.1%** | Full queues, from the ramp's 17th second on, and again as the last shards were copied | 42 s | 158 |
| With all three changes (0f95a3e) | 99.9% | 100% | Full queues at a node that had just joined | 40 s | 105 |
| The same with one move at once, beside it | 100% | 100% | The same | 49 s | 104 |
| e1a6e79, alone | 100% | 100% | Not logged | 43 s | 17 |
| **46dc2d6**, alone | 99.9% | 100% | Not logged | 34 s | 34 |

The host was kinder to the last four, so the table overstates the gain. Each cause has its own evidence:

1. **The door took clients who came over from the removed nodes for a surge.** [Its rule has changed](admission.md#a-rise-is-not-overload).
2. **`remove` sent the clients away at once**, so three nodes had all of the HTTP work while they copied. A removed node now stays ready until it is empty. We didn't measure this change alone.
3. **The quiet day's tuning had slowed the warm-up under load.** At nice 5 the compiler still took a fifth of the core a minute in. Four clusters ran side by side, on that drill's ramp:

| Compiler | Its share from 15 to 61 s | Refusals per 100 in the worst five seconds | Quiet day's added p99, ms |
| --- | --- | --- | --- |
| Nice 5 and early thresholds, as 0.2.1 | 19%, 18% | 7, 28 | 12.5 |
| Nice 5, usual thresholds | 18% | 10 | 13.8 |
| Nice 0, early | 14% | 12 | 14.3 |
| Nice 0, usual | 10%, 9% | 0, 5 | **15.1** |
| As 0.2.1 with inline level 4; and with no speculation or escape analysis too | 7%; 6% | 3; 27, since the lane costs 15% more | |
| Nice 5 only after 30 s, usual | 6%, 6% | 0, 0 | |
| **Nice 5 only after 30 s, early** (0f95a3e) | 9%, 7% | 0, 0 | [Unchanged](../docs/performance.md#overload-faults-and-a-quiet-day) |

The last two rows ran together, on a host that was about a tenth faster, with no control beside them. The quiet day needs the low priority and a cold node needs the usual one, but not at the same time.
A node that idles for its first 30 s and then meets a sale gains nothing. One move at once wasn't needed, and would slow the repair of a dead node's replicas, so it stays at two.

## The whole machine, nodes and tools crossed

6 nodes of 4 cores at 55,000 again, with the gateway and the load on the other 8, one after another:

| Nodes | Tools | Accepted | Added p50 / p99, ms | Generator's lag, ms | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 0.1.0 | 99.6% | 296 / 2,349 | 321 | 119 |
| 0.1.0 | 0.2.1 | 67.3% | 6,136 / 19,350 | 127 | 97 |
| 0.1.0 | 0.1.0 | 100% | 199 / 1,129 | 687 | 38 |

With the same new tools, the new nodes have always accepted all, and the old ones collapsed. With the old tools, both added over a second, and the generator itself was late.
So these runs show no slower node, and the machine can't time this rate: the earlier 260 ms for 0.1.0 didn't come back. One run each, on a busy host. The manual no longer gives whole-machine figures.

## The other drills

They ran on 46dc2d6 with the settings given above for 0.2.1. `reshape`, `restart` and `failover` had the machine to themselves, and so did the runs of 12 nodes or more. The others ran beside other drills.

The independent checker's `faults.json` with 12 nodes **failed once**, with 80% accepted from 15 to 20 s and a clean audit. We had given the nodes and the checker 12 CPUs, beside three power-cut clusters and seven simulations,
and submits timed out from the first second, before any fault. A review found that the door's limits weren't reached. The same seed, alone on the machine, accepted 100%.
On e1a6e79, 12 cold nodes were slower in their first 12 s than in one run of 0.2.1 (medians of 339 to 917 ms against 48 to 360). That wasn't compared in turn.
