# audit-stalls-after-shrink

**Found by** a model's reading of this project's manual and journal. One cause of delay is fixed. The rest is **open**, and **no test shows it**.

**How it showed.** Twice, on separate machines, a cluster grew from 3 nodes to 24, took 80,000 checkouts a second for 40 s, and shrank to 3. Neither audit had finished four minutes after the load, so neither run's answers were checked.

**What we tried.** The same steps with real processes of 0.3.0 on one machine, and every node's URL given to the load:

| Nodes | Checkout shards after the splits | Checkouts a second | The audit |
| --- | --- | --- | --- |
| 3, 9, 3 | 24 | 100 | Clean, 10 s after the load |
| 3, 24, 3 | 48 | 30 | Clean, 19 s after the load, which is slow for 10,000 ids |

So we saw no wrong answer and no hang. The audit pages only through the journal, whose shards don't split, and it fails if a cursor doesn't move.

**One cause of delay.** The load's balancer drew 32 times for a node that isn't known to be down, and then took a dead one. With 21 of 24 gone that was 1.35% of its calls, and each then waited 0.4 s or more.
The audit reads up to 20,000 accounts in order, 500 at a time, so nearly every 500 waited for one: 16 s or more, by arithmetic. Pages of the journal and the last read of each id waited too.
Now it takes a live node whenever there is one. `NodesTest` holds that. The drill wasn't repeated with it.

**A wrong guess.** A machine that is gone may be silent, where a stopped process refuses at once. With 21 of 24 addresses that accept connections and never answer, a sale of 300 a second for 30 s
had its report 11 s after the load, against 14 s with only the three live ones. The load's probes keep such addresses out of the audit.

**What is left.** That doesn't explain four minutes. The likeliest cause is size: three machines had to serve a read of each of several million checkouts, and their entries, and [audits at such rates](../../docs/scaling.md#more-machines) were cut off without a shrink too.
That is a guess, and checking it needs those machines.

**What to do.** Run `tpay verify` and `tpay reconcile` after a shrink, and give the audit of a large run more time.
