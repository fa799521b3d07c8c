# Capacity against 0.4.0

The aim for 0.5.0 is twice the checkouts of 0.4.0 (225e6a83) on the same cores. Each series is `tpay bench WORKLOAD --ramp --server-cpus 0-2 --tool-cpus 8-23`, so three one-core nodes, on a virtual machine of 32 cores that ran nothing else.
The two builds ran in turn, three times each, under the newer build's tools. Every audit was clean. Each cell has the checkouts a second, and in brackets the seconds that the CPUs waited for the host.

| Workload | Commit | 0.4.0 | That commit | Medians |
| --- | --- | --- | --- | --- |
| `sale.json` | 762956da | 7,400 (301); 7,800 (40); 14,200 (0.4) | 11,250 (131); 14,750 (15); 9,250 (349) | Too noisy to tell |
| `sale-real.json` | 762956da | 4,500 (83); 6,900 (1.6); 5,900 (0.7) | 12,500 (31); 13,167 (0.9); 12,833 (0.3) | 2.2 times |
| `sale.json` | 712f6a80 | 12,650 (4.7); 13,750 (0.5); 10,083 (172) | 24,300 (0.3); 20,100 (48); 15,900 (1.5) | **1.6 times, which misses the aim** |
| `sale-real.json` | 1d6a52d9 | 6,100 (21); 6,700 (0.3); 6,500 (0.3) | 15,400 (1.0); 14,600 (4.5); 15,400 (0.5) | 2.4 times |
| `sale.json` | 38f918ba | 14,117 (0.8); 13,017 (2.2); 16,317 (0.3) | 27,900 (0.3); 27,900 (0.4); under 9,900, the lowest step (560) | **1.98 times, 1% short of the aim** |
| `sale-real.json` | 65589df5 | 5,700 (0.4); 6,300 (0.6); 6,300 (0.3) | 9,400 (0.8); 17,000 (0.3); 14,600 (0.4) | 2.3 times |

762956da has the new [HTTP/2](http.md), [JSON](json.md), [index](key-index.md), [tick](tick.md) and [short records](short-records.md). 712f6a80 adds [checkouts as views](checkout-views.md), [the table of calls](calls-and-rounds.md),
[the ledger on bytes](ledger-on-bytes.md) and [the rehearsal](rehearsal.md). Those entries have each change's own gain. The ramp waits for the rehearsal, which 0.4.0 lacks, so part of the later gain is a warmer JVM: in one pair it was 20,750 against 16,750.

The run of 15,900 isn't the host's noise. It refused 5 to 8% at every step from 17,100 to 22,500, so it accepted far more than the capacity that it was given. Admission [took large batches for a queue](admission.md#large-batches-are-no-queue).
Real orders also seemed to fall off steeply past their capacity, which was [probably in part a misreading](cheap-refusals.md#real-orders).

## What is left

**Real orders miss the aim of 90% under overload.** In their last 5 s, the ramps of 65589df5 were offered 23,060 a second and accepted 11,800, 12,464 and 12,741, which is 126, 73 and 87% of their capacities.
0.4.0 accepted 111 to 126% of its own. The run of 9,400 thus still refused early, and it hasn't been traced.

At 17,000 a second, the node that reads the settlement feed spent 23 to 26 us a checkout on reconciliation, and the others 5 to 6, each scaled to three nodes. That is 11% of its core, so it sets the capacity. It reads no row twice.
The rest of the profile is flat, and 99% of its samples in Java are in optimized code.

The JVM's options were compared node by node, in two runs at that rate on a shared Xeon. The usual inlining, the serial collector and a longer prefetch for allocation each changed the stages by no more than their noise.
The usual inlining doubled the compiler's share, and lengthened the rehearsal from 48 to 73 s.
