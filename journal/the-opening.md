# The opening on one machine

**The question.** Six nodes of two cores miss the limits of `opening.json` at 25,000 a second. Where does the time go in each phase, and why don't the returned nodes end the refusals?

## Before: d8d28b9aa

`tpay bench workloads/opening.json --base 25000 --nodes 6 --server-cpus 20-31 --tool-cpus 10-19` ran once, on a virtual AMD EPYC with 32 vCPUs whose other ten ran builds. The nodes' CPUs lost under 1% to the host. The audit was clean.
The hops are [the tracer's](tracing.md): the mean of the middle tenth of checkouts, and of the slowest 1%. Threads' times are the kernel's, read every 10 s.

**The limits.** A checkout needs four syncs, which took 0.6 ms each, and 18 crossings of about 0.05 ms on loopback. That is **3.3 ms**. [The floor](floor.md) takes about 100 µs of CPU for a plain order, and wasn't run for a realistic one.
With two nodes down, eight cores allow 320 µs for each offered checkout.

| Typical / slowest, ms | Limit | The burst of 40,000 | The plateau | Two nodes down | They return |
| --- | --- | --- | --- | --- | --- |
| The client, the node and the leader, both ways | 0.2 | 15 / 27 | 8 / 19 | 60 / 26,772 | 20 / 61,007 |
| To the gateway and back, twice | 0.2 | 23 / 54 | 11 / 26 | 100 / 5,125 | 27 / 1,361 |
| Waiting for four rounds to start | 0 | 24 / 66 | 9 / 46 | 208 / 307 | 59 / 401 |
| The four rounds | 2.8 | 37 / 67 | 14 / 44 | 313 / 386 | 85 / 585 |
| The outbox, and the ledger and back | 0.1 | 19 / 43 | 7 / 28 | 187 / 293 | 65 / 284 |
| **All** | **3.3** | **117 / 257** | **49 / 163** | **867 / 32,882** | **255 / 63,639** |
| Added p99, and its limit | | 229 of 250 | **132** of 100 | **Never seen** | **Never seen** |
| Accepted | | All | All | **97.1%** | **98.0%** |

The slowest times of the last two phases are of clients whose reads were refused again and again. Every checkout was final within 16 s.

| In % of a core, for each node | Burst, 45 to 72 s | Plateau, 96 to 170 | Down, 207 to 254 | Rebuilding, 265 to 300 | Back, 324 to 362 |
| --- | --- | --- | --- | --- | --- |
| The shard reactor computes | 69 to 74 | 69 to 73 | **81, 80**, 51, 48 | 72 to 81 | 76 to 80, and 55 on those that returned |
| It is queued for a CPU | 9 to 12 | 7 to 15 | 4 to 9 | 7 to 9 | 10 to 21 |
| The front reactor computes | 57 to 61 | 49 to 51, and **67** | **72, 68**, 49, 47 | 57 to 68 | 54 to 70; 27 and 50 |
| Followers' applying, in the background | 23 to 29 | 23 to 26 | 7, 12, 21, 24 | 13 to 19 | 9 to 27 |
| Workers: histories, copies, sealing and the feed | 4 to 6, and 12 | 4, and **14** | 6 to 9 | **13 to 20** | **18 to 24** |
| The log's writer | 5 | 9 | 2 to 3 | 2 | 2 to 6 |
| The collector | 2 | 1 | **18**, 4, 2, 2 | 6 to 8 | 1 to 19 |
| The compilers | 8 to 10 | 3 | 5 to 8 | 6 to 10 | 3 to 8; **44 and 51** |
| **The node, of 200** | 176 to 182 | 160 to 165, and **190** | **197, 182, 139, 135** | 183 to 191 | 192 to 200; 170 and 191 |
| CPU for an offered checkout, µs | 270 | 401 | 261 | 299 | 461 |

So **the machines are busy,** and mostly compute. A sync took 0.6 ms in the mean, and under 4 at p99.

| Why the last were last | Evidence |
| --- | --- |
| The plateau: **more work on one node** | The node that reads the settlement feed had 2% of its CPUs idle, where the others had 18% |
| The plateau: **small batches** | A shard reactor took 70% of its core at 25,000 and at 40,000 alike. It slept 1,750 times a second, and the log's writer 1,830 |
| Two nodes down: **more work on two of the four** | All four leaders of each dead node went to the same peer. Two nodes then led eight shards and were full, and two led four and were a third idle. One of the full two also took the feed |
| From second 260: **the rebuild** | The leaders were evened out only now. But 24 replicas began to be copied, so all four nodes were full |
| They return: **moves that had lost their point** | Nine replicas had been rebuilt, and the returned nodes deleted their own copies of them. Moves that were under way went on, and then replicas moved back, from nothing. Refusals ended with the last of those, at second 362 |
| They return: **cold code** | The returned nodes served from second 307, and took leaders from about 330. Their compilers took 85% and then 45% of a core |
