# The payment loops on separate machines

**The question that only separate machines can answer.** Packets are nearly free on one machine. Do [the payment loops](fronts-and-background.md) still gain where each packet
costs the node's own cores, and which hops are then the longest? The smallest cluster that shows it is three servers of four cores, with three machines for the gateway and two for the load.

**The answer: the wait seems shorter than 0.6.0's, but it is still 4.7 times the floor's, and the CPU is the same.** These are single runs in turn, of [the floor's](floor.md) sale at 25,000
a second, seconds 30 to 60. The machines were virtual, on AMD EPYC, with round trips of at least 2 ms through tunnels that took about 1.3 of each server's four cores.
The host took 3 to 30% of the servers' time in the first run.

| Build | Accepted | Added p50 / p99, ms | Submit p99 of each second, ms | Servers' CPU, µs a checkout | Audit |
| --- | --- | --- | --- | --- | --- |
| b048baaa | All | 181 / 483 | 78 to 193 | 231; 227; 211 | Clean |
| The floor, with its default settings | All | 38 / 102 | | 104; 96; 91 | It has no journal |
| 0.6.0 | 99.9% | Unknown | 109 to 356 | 230; 230; 205 | Didn't end in the 75 s allowed |

That build also [sealed segments](segments.md) during the sale, before that was made cheaper.

**Where the 209 ms of the mean went.** The shard reactors were only 35% busy, the fronts 30%, and the two background threads 13% each. But the machines had 5 to 16% idle.

| Hops | Mean, ms |
| --- | --- |
| The four commits' own rounds | 58 |
| Waiting for those rounds to start | 46 |
| The gateway and back, twice | 41 |
| The outbox, and the ledger and back | 32 |
| The client, the node and the leader, both ways | 29 |
| To the authorization | 3 |

**A trial that showed nothing.** We guessed that pinned reactors wait behind the tunnels' threads, which have a higher priority, and that one round in flight doubles each commit.
So one run took turns of 8 s with these switches. Its audit didn't end in the time allowed, and the report of hops comes only after that. So we have only the submits' p99, as the median of each turn's seconds.

| Switches | First turn, ms | Second turn, ms |
| --- | --- | --- |
| None | 232 | 467 |
| Reactors aren't pinned | 261 | 401 |
| Four rounds in flight | 316 | 280 |
| A tick of 6 ms | 310 | 682 |
| Answers skip the tick, and 24 outbox batches are in flight | 147 | 588 |
| Not pinned, four rounds and 24 batches | 387 | 519 |
| Those three, and answers skip the tick | 467 | 517 |
| Those three, and a tick of 6 ms | 441 | 393 |
| Those three, and a tick of 1 ms | 532 | 384 |

The unchanged build varies twofold between its own turns, which hides any gain, so none of these was kept. A next trial needs quieter hosts or many more turns, and hops that are reported before the audit.
The floor leaves a core idle where the product leaves none, so we expect more from less CPU than from any of these switches.
