# audit-stalls-after-shrink

**Found by** a model's reading of this project's manual and journal. One cause of delay is fixed, and so is each wait without an end that a reading of the load tool found. The size of those runs is enough to explain them, by the measurements below. It is **closed**: the audits had been given too little time, as a larger run on separate machines showed.

**How it showed.** Twice, on separate machines, a cluster grew from 3 nodes to 24, took 80,000 checkouts a second for 40 s, and shrank to 3. Neither audit had finished four minutes after the load, so neither run's answers were checked.

**What we tried.** The same steps with real processes of 0.3.0 on one machine, and every node's URL given to the load:

| Nodes | Checkout shards after the splits | Checkouts a second | The audit |
| --- | --- | --- | --- |
| 3, 9, 3 | 24 | 100 | Clean, 10 s after the load |
| 3, 24, 3 | 48 | 30 | Clean, 19 s after the load, which is slow for 10,000 ids |

So we saw no wrong answer and no hang. The audit pages only through the journal, whose shards don't split.

**One cause of delay.** The load's balancer drew 32 times for a node that isn't known to be down, and then took a dead one. With 21 of 24 gone that was 1.35% of its calls, and each then waited 0.4 s or more.
The audit reads up to 20,000 accounts in order, 500 at a time, so nearly every 500 waited for one: 16 s or more, by arithmetic. Pages of the journal and the last read of each id waited too.
Now it takes a live node whenever there is one. `NodesTest` holds that. The drill wasn't repeated with it.

**A wrong guess.** A machine that is gone may be silent, where a stopped process refuses at once. With 21 of 24 addresses that accept connections and never answer, a sale of 300 a second for 30 s
had its report 11 s after the load, against 14 s with only the three live ones. The load's probes keep such addresses out of the audit.

**How it grows.** Three nodes of 0.4 with 12 checkout and 12 ledger shards played `sale.json`. They, the gateway and the load shared four cores of a busy machine. Two of the runs grew to six nodes, split to 96 checkout shards and shrank to three,
all under the load, which had 24 URLs. Each row is one run, and every audit was clean. The first time may be up to a second short.

| Checkouts | Grown and shrunk | Reading each id again | The gateway's record and the journal | Both, for a checkout | The nodes' CPU, for a checkout |
| --- | --- | --- | --- | --- | --- |
| 54,000 | No | 0.3 s | 4.3 s | 84 µs | 100 µs |
| 217,000 | No | 5.5 s | 7.2 s | 58 µs | 54 µs |
| 457,000 | No | 12.2 s | 29.1 s | 90 µs | 72 µs |
| 54,000 | Yes | 0.8 s | 4.5 s | 98 µs | 178 µs |
| 217,000 | Yes | 5.2 s | 15.8 s | 97 µs | 147 µs |

So the time is about in proportion to the checkouts. After a shrink the nodes use two or three times the CPU, probably since they keep eight times the shards. The two runs had over 5 million checkouts each: 80,000 a second for 40 s, and 10,000 while they grew and shrank.
At 97 µs that is eight minutes, and they were given four. They had three times the cores for their nodes, but [audits at such rates](../figures-0.3.0.md#more-machines) were cut off without a shrink too.

**Waits without an end.** We had thought that there were none. A second reading found these, and each test failed before its fix. Nothing shows that the two runs met any of them, and a shrink causes none.

| The audit waited | Because | Now | Test |
| --- | --- | --- | --- |
| For ever, on a journal that said `more` and got no further | It compared a cursor only with the last, but a cursor also says which shard's turn it is | It fails at a cursor that it has used before, or after 30 s of empty pages. No node is known to answer so | `RemoteLedgerTest` |
| For ever, on a journal that another client filled faster than it was read | Its limit of 120 s counted only between reads | A read ends after 30 s of entries that are all newer than itself | `RemoteLedgerTest` |
| For ever, on a gateway that fell silent within an answer | The JDK's timeout ends with the headers | It fails after two minutes, and names the call | `GatewayControlTest` |
| A minute for each 256 marketplace orders on a dead shard | Each read had its own limit | The first that is overdue ends that reading, and the report says so | `TrafficTest` |
| Ten minutes, for a part whose audit had crashed | That part sent no last line | The others fail with its error. A part that is silent is named | `SharedAuditTest` |

**The other waits end.** The last reading of ids has 2,048 reads open, and gives up 20 s after its last answer once every checkout is overdue. A read of the books is retried for 30 s, at any node that isn't known to be down, and its error names the last. The tool keeps no list of shards. Totals are compared again for 120 s at most, and only while the journal grows.
Each reader of the journal has ledger shards of its own, so nothing is read twice. It asks for one page at a time, so that part has as many reads open as there are ledger shards, at most, whatever the size of the run. A shrink changes none of these.

**The larger run.** [With 0.5](../separate-machines.md), 24 machines were offered 200,000 checkouts a second, and then shrank to 6 under load. The audit of 11.8 million checkouts was clean, and ended 287 s after the load, which is longer than the two runs were given. Their own steps, from 3 nodes to 24 and back to 3, weren't repeated at their size.

**What to do.** Allow the audit about two minutes for each million checkouts.

A later model-run test of the operator's tools went from 3 nodes to 10, 18 and 12 and back, at 60, 300 and 1,200 checkouts a second. Each audit passed, in 4 to 17 s, and so did `verify` and `reconcile`.
