# Release 0.7.0 on separate machines

**The questions that only separate machines can answer.**

- How do the release's wait and CPU compare with [the floor's](floor.md) and with 0.6.0's on three machines of four cores, whole and with one lost, and on twelve?
- Do half as many reactors, or reading the gateway's sockets at every second tick, gain anything where packets cost a node's own cores?
- Does the opening hold on six machines of eight cores, with a zone's power cut?
- Does a cold cluster of about a thousand machines still [miss the minute](bugs/cold-cluster-misses-the-minute.md)?

**The answer: nearly every goal is missed.** No finished audit found a broken promise.

## Method

The machines were virtual, on AMD EPYC, at least 2 ms apart. Their packets went through tunnels, which took about 1.3 cores of four.
**Their hosts withheld up to half of a machine, now here and now there,** from the nodes, the gateways and the load alike. So the floor's own p99 ranged from 0.9 to 6.9 s on one set of machines, and a ratio of two waits means little.

Unless a section says otherwise, the workload is `sale.json` without payouts and refunds, and seconds 30 to 60 count. Added times are p50 / p99 in ms, from the worst part of the load. *Never* means that over 1% were never saved.
*Stolen* is how many cores the worst server lost to its host. The floor ran with its default settings. Its clients and those of 0.6.0 called any node, while those of 0.7.0 called each checkout's owner.

## Three machines of four cores, at 25,000 a second

| Program, in the order of the runs | Accepted | Added | CPU, µs a checkout | Stolen | Audit |
| --- | --- | --- | --- | --- | --- |
| The floor | All | 844 / 6,943 | 102 | 1.8 | |
| 801a0d04 | 89.8% | 1,457 / never | 257 | 0.4 | Clean |
| The floor | All | 311 / 1,434 | 103 | 1.2 | |
| 801a0d04 | 97.7% | 484 / never | 238 | 0.5 | Clean |
| The floor | About 98% | Its report didn't end in time | 110 | 1.5 | |
| 801a0d04 | 95.3% | 503 / never | 236 | 0.4 | Clean |
| The floor | All | 125 / 870 | 104 | 0.9 | |
| 129f92b1, with one node killed in second 24, three times | 75.6%; 92.2%; 87.3% | 1,517; 1,070; 1,420 / never | | 0.4; 0.5; 0.8 | Clean |

The CPU is still 2.3 times the floor's, where the goal is 1.2. In the first two runs the same machine was full, while another had 0.6 and 1.1 cores idle. The floor too took most CPU there, so it was a slower machine.

On three other machines, the releases ran in turn, with clean audits.

| Release | Accepted | Added | CPU | Stolen |
| --- | --- | --- | --- | --- |
| 0.6.0 | 93.0%; 86.7% | 542 / 3,416; 668 / 3,654, of those accepted | 239; 239 | 0.6; 1.2 |
| 129f92b1 | 99.2%; all | 478 / 5,653; 251 / 2,898 | 257; 229 | 0.5; 0.4 |

So 0.7.0 accepts more there, but **takes no less CPU,** and the round's goal was half.

### Two switches that gained nothing

These ran in turn on that second set. No audit was given the time to end.

| Build | Accepted | Added | CPU | Stolen |
| --- | --- | --- | --- | --- |
| 801a0d04, with four reactors | About all; all; all | Unknown; 160 / 618; 377 / 2,820 | 231; 223; 249 | 0.4; 0.4; 0.5 |
| With two | About 60%; all; 95.7%; 84.9% | Unknown; 621 / 1,310; 569 / never; 1,530 / never | 153; 189; 194; 189 | 1.9; 0.4; 0.2; 0.7 |
| Gateway sockets read at every second tick | About all | Unknown | 237 | 0.4 |

Two reactors take a fifth less CPU, but they refuse work while most of a core is idle. Reading at every second tick spared 0.2 of 8 segments a checkout.
We also tried [moving leaders off a starved machine](starved-machines.md).

## Twelve machines of four cores, at 60,000 a second

| Program, in the order of the runs | Accepted | Added | CPU | Stolen | Audit |
| --- | --- | --- | --- | --- | --- |
| The floor | About all | Its report didn't end in time | 124 | 0.8 | |
| 801a0d04 | All | 194 / 686 | 316 | 1.7 | Didn't end in time |
| The floor | All | 189 / 2,898 | 128 | 2.2 | |
| 801a0d04 | 99.4% | 192 / 5,136 | 326 | 2.0 | Didn't end in time |
| The floor | All | 356 / 2,116 | 126 | 2.4 | |
| 801a0d04 | 97.6% | 589 / never | 335 | 2.0 | Clean |
| The floor | All | 216 / 758 | 125 | 1.7 | |
| 129f92b1 | All | 216 / 633 | 311 | 1.3 | Clean |

The last pair meets the goal of 1.5 times the floor's p99, and the two before it don't. The run on [24 machines](where-the-time-goes.md#more-machines) wasn't repeated, since nothing that it showed had changed.

## The opening, on six machines of eight cores

Build 129f92b1 played `opening.json` once, with indexes padded to those of 300 million checkouts. One zone of three was cut off and killed from second 204 to 304, but its unsynced writes survived.
Just before, the floor added 78 / 162 ms on those machines at 25,000 a second, which makes the goals 243 ms on the plateau and 486 otherwise.

| Phase | Accepted | Added p99, ms | Cores that the two worst servers lost |
| --- | --- | --- | --- |
| The burst of 40,000 | 95.2% | Never | 3.6; 2.3 |
| The plateau | 99.94% | 21,201 | 3.6; 2.0 |
| A zone down | 99.99% | 2,082 | 1.6; 0.6 |
| It returns | All | 508 | 2.3; 1.9 |

The audit was clean, and took 963 s. The worst machine was in the zone that we cut off, and **the cluster was quicker without it.** [Two earlier runs](where-the-time-goes.md), on better hosts, accepted at least 99.75% in every phase.

## 480 machines of one core

At most 500 machines were to be had, and 20 ran the gateways and the load. [The simulation of 1,000](seeds-0.7.md) had passed first. Build 62886573 had ten zones and three replicas.
The sale began 120 s after the nodes' processes, when most had ended their rehearsals, and rose to 25,000 a second in 20 s. A zone of 48 was cut off and lost power at about second 125.

**No checkout missed the minute, but the slowest took 44 s, and the median was 7.3 times the floor's.** The audit was clean. These figures are from nine of the load's ten parts, since the last one's report was lost.

| Seconds | Accepted | Added p99, ms |
| --- | --- | --- |
| 30 to 60 | 99.99% | 11,919, and a median of 2,023 |
| 60 to 115 | 99.98% | 12,190 |
| 115 to 150, with the zone's loss | 99.83% | 19,563 |
| 150 to 180 | 99.97% | 15,450 |
| The floor, 30 to 60, with `--pace-us 10000 --poll-us 10000 --cell 24` | All | 562, and a median of 277 |

A submit took only 38 ms at the median. Of a typical checkout's 1,958 ms, 1,302 were in the outbox and on the way to the ledger, and 420 in the ledger's commit and answer.
Nineteen nodes had under 5% idle, and the median node had 25%. We suspect the relays and the ledger's leaders, but didn't check which nodes those were. [The cause was found later](fan-in.md).

**This may be a regression.** On [970 machines](thousand-machines.md), 0.3.0 added 1.5 to 2.3 s at p99 once it was warm, and this run didn't improve with time. The two had other machines and other days.

A rehearsal on 180 machines had the first design for [starved machines](starved-machines.md), and lost a zone of 18. It accepted at least 99.93% in each window, added 423 / 1,279 ms at first and 4,198 at p99 around the loss, and its slowest checkout took 17 s. Its audit didn't end in time.

## Our own mistakes

- We allowed too little time for audits again and again. One takes 60 to 90 s after a minute on three machines, and about 230 s on twelve. Its parts send each other 40 KB at a time, and wait for each answer.
- We hoped to leave out the machines with bad hosts, but the stolen time moved from one to another within a minute.
