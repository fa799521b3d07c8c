# The baseline

The tag `baseline` is 5b2f0ef, the first commit that does the main job. Later versions are measured against it.

`./tpay bench workloads/sale.json --server-cpus 0-11 --base RATE`, one run each, while other work ran on the machine's
other cores:

| Base | Result | Added p50 / p99 | Cores used, of 12 |
| --- | --- | --- | --- |
| **6,000** | passes | 19 / 97 ms | 7.5 |
| 8,000 | misses only the added p99 | 27 / 121 ms | 7.9 |

So its highest passing base is 6,000, to the nearest 2,000. A quiet machine might give it one step more. It is limited by
its tail, not its cores: see [Stalls](stalls.md).

It has an election bug that can leave a shard without a leader ([consensus.md](consensus.md)), so a run of it may hang.
