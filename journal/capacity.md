# Capacity against 0.4.0

The aim for 0.5.0 is twice the checkouts of 0.4.0 (225e6a83) on the same cores. Each series is `tpay bench WORKLOAD --ramp --server-cpus 0-2 --tool-cpus 8-23`, so three one-core nodes, on a virtual machine of 32 cores that ran nothing else.
The two builds ran in turn, three times each, under the newer build's tools. Every audit was clean. Each cell has the checkouts a second, and in brackets the seconds that the CPUs waited for the host.

| Workload | Commit | 0.4.0 | That commit | Medians |
| --- | --- | --- | --- | --- |
| `sale.json` | 762956da | 7,400 (301); 7,800 (40); 14,200 (0.4) | 11,250 (131); 14,750 (15); 9,250 (349) | Too noisy to tell |
| `sale-real.json` | 762956da | 4,500 (83); 6,900 (1.6); 5,900 (0.7) | 12,500 (31); 13,167 (0.9); 12,833 (0.3) | 2.2 times |
| `sale.json` | 712f6a80 | 12,650 (4.7); 13,750 (0.5); 10,083 (172) | 24,300 (0.3); 20,100 (48); 15,900 (1.5) | **1.6 times, which misses the aim** |
| `sale-real.json` | 1d6a52d9 | 6,100 (21); 6,700 (0.3); 6,500 (0.3) | 15,400 (1.0); 14,600 (4.5); 15,400 (0.5) | 2.4 times |

762956da has the new [HTTP/2](http.md), [JSON](json.md), [index](key-index.md), [tick](tick.md) and [short records](short-records.md). 712f6a80 adds [checkouts as views](checkout-views.md), [the table of calls](calls-and-rounds.md),
[the ledger on bytes](ledger-on-bytes.md) and [the rehearsal](rehearsal.md). Those entries have each change's own gain. The ramp waits for the rehearsal, which 0.4.0 lacks, so part of the later gain is a warmer JVM: in one pair it was 20,750 against 16,750.

The run of 15,900 isn't the host's noise. It refused 5 to 8% at every step from 17,100 to 22,500, so it accepted far more than the capacity that it was given. Such a steady share suggests one node or shard that refuses early, and not a lack of CPU. It hasn't been traced.

Nor has this: past their capacity, real orders fall off steeply. At the ramp's last step, 1d6a52d9 accepted only 34 to 53% of its capacity, where 0.4.0 accepted 46 to 83% of its own.
