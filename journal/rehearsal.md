# Rehearsing before a node leads

**Problem.** New nodes that met a step to 10,000 checkouts a second refused 0.3% to 34% of them, and added 1.3 to 7.7 s at p99. The compiler also took a tenth of each core through a whole capacity ramp.
[Earlier work](warm-up.md) had tuned the compiler's flags and priority, which only moved its work about within the sale.

## Why the compiler never settled

We expected a loop of deoptimizations. One node's log of a ramp showed none. In the ramp's 45 s the optimizing compiler made 588 compilations, and 519 of them were of methods that it had never compiled. No method was compiled more than six times in the whole run.

The cause is a long tail. About 3,400 methods reach the threshold, and the later ones run once for a round, a refund, a page of the feed or a checkpoint. A rising rate keeps bringing more of them over it, at a steady 10 to 15 a second.
By our reasoning another threshold only shifts which methods are due at a given time, so that wasn't tried again. What helps is to have run them all before. After a rehearsal, the same log shows one to four a second.

## Each measure by itself

These are single runs of a step to 5,000 a second on three new one-core nodes, on a shared machine. Each time the CPUs waited under 0.1 s for the host, and the audit was clean.

| | Refused | Added p99 over 30 s, ms | In the first 2 s | From 20 to 30 s |
| --- | --- | --- | --- | --- |
| Neither | 16% | 3,955 | 4,702 | 113 |
| The ahead-of-time cache, trained on a real ramp | 0.005% | 1,098 | 1,750 | 85 |
| A rehearsal of 50,000 checkouts | None | 82 | 188 | 66 |
| Both, with the cache trained on a rehearsal | None | 97 | 123 | 91 |

JDK 25's cache holds classes and profiles, but no code. So it adds nothing to a finished rehearsal, and is for the load that comes first. The compiler's time had levelled off by 20,000 checkouts, so the rehearsal now has 30,000.

These ran in turn on a machine of their own, at 8c1a988c and e27055e0: a step to 10,000 on three two-core nodes, with no cache, once the rehearsal had ended.

| | Before | With the rehearsal | Aim |
| --- | --- | --- | --- |
| Refused | 34%; 2.3%; 0.3% | None | None |
| Added p99 over 30 s, ms | 7,737; 2,589; 1,286 | **848**; 66; 68 | 300 |
| The load generator's own lag at p99, ms | 86; 6; 3 | 121; 6; 5 | |
| Seconds that the CPUs waited for the host | 295; 104; 0.5 | 182; 3.6; 0.6 | |

The aim was missed in the run whose host was busy. The workload is `sale.json` with `duration_s` 30 and a rate of 1 from its first second.

**Without waiting for it.** A client that starts as soon as new nodes are ready cuts the rehearsal off after about 200 checkouts. In one run each of the step to 5,000 with `--cold`, nodes with the cache of `tpay train` refused none and added 330 ms at p99.
Nodes without a cache refused 5% and added 3,121 ms, so there nothing has been gained. Neither meets the aim.

**Capacity.** Two ramps of 3f346a30 ran side by side on a machine of their own, each on three one-core nodes. They reached 20,750 a second with the rehearsal and 16,750 without, and the CPUs waited 3 s for the host.
That is one pair, and the two didn't change places, so the size of the gain is uncertain.

## The design

| Question | Options | Chosen because |
| --- | --- | --- |
| When | Before the node starts, as a first prototype did; **beside it** | Only a running node knows whether the cluster needs it. It also catches up meanwhile, so its shards have three copies again as soon as before |
| Who waits for it | Every start; **only a node that leads nothing while its shards are busy** | A cluster with no leaders commits nothing, so it can't be held up. The price is that a new cluster is ready while it is still cold |
| How peers know | A new message; **the one that a leaving node sends** | Nodes of 0.4 obey that too, so it works in the upgrade |
| Sockets | Loopback ports; none; **Unix sockets** | A node opens only its two ports, and without sockets the HTTP code would stay cold. The scratch nodes' dialler can reach nothing else |
| Disks | A folder in the node's; **the heap** | Its syncs would delay the real log, and a crash would leave files behind |
| Threads | One for each scratch node; **one for all** | It then never takes more than a core, beside the compiler and the scratch disks' workers |
| The traffic | The load generator; **a small sale of its own** | Rare calls must be common, and the audit's code would be compiled too |
| Who makes the cache | The release; the launcher, in the background; **`tpay train`** | It fits only the JDK that made it. A launcher that leaves a process behind would surprise a service manager, and every build would pay for one |

The prototype had left 400 to 570 ms at p99. It played 1,100 to 20,000 plain checkouts, had no elections, and was cut off by time. On one core the compiler takes nearly all of the first 20 s, in which this rehearsal plays only 2,500 checkouts. So it ends by work done.

After a first version, the switch to real traffic still threw 67 compiled methods away within 5 s. The log named waits for refunds and payouts, and reads of a platform account, which the sale now has. The rest are the real sockets' and files' classes. What that addition gains wasn't measured.

## A cold node isn't a slow one

A node was excused from `slow_cpu` if its reactors got about as much CPU time as its peers'. A cold node's reactors don't, since its own compiler takes half. The check now counts the whole process's time.
Nodes that are slow in different ways, or already impaired, now count together, so at most half of a node's sample give their leaders up for slowness. A third would have spared a whole slow zone, which is three of a sample of seven.
Neither change has met [a large cold cluster](bugs/cold-cluster-misses-the-minute.md), and the simulation has no compiler to test the first with.

## Tests

The suite `warming-up` checks what a rehearsing node is given, and that nothing waits for it. Its four planted bugs are found within two seeds.
One seed in ten found a node given its leaders too soon, which we put down to its not yet having measured the load. A rehearsing follower now holds back for its first second in any case, and 16 seeds pass. `RehearsalIT` runs a real one. All other tests turn it off, or run without the optimizing compiler.
