# How many reactors and shards a small machine should have

**Problem.** On three machines of four cores the product took 700 to 900 us a checkout at 5,000 a second, where
[the floor](floor.md) took 320, and it refused some at 20,000. The floor has one event loop and one log. The product has four reactors, and
leads eight shards on each node. A quarter of its profile was the kernel switching threads and taking interrupts.

**Method.** The machines of [the floor's comparison](floor.md), with 479015a and c0c4123. The trial's switches are in d2edb360, and
were removed in d7382204. Each figure is one run. Only runs in the same row of a table shared their machines.

## At 5,000 a second

CPU for a checkout in us, as the mean of three nodes, and a checkout shard's commit in ms on one of them.

| Reactors, and checkout + ledger shards | CPU | Commit | Added p50 / p99 |
| --- | --- | --- | --- |
| 4, with 12 + 12: the default | about 730 | 5.3 | 51 / 284 |
| 4, with 12 + 3 | 713 | 4.8 | 44 / 111 |
| 4, with 3 + 3 | 615 | 3.0 | not timed |
| 2, with 12 + 12 | 674 | 4.5 | 39 / 109 |
| 1, with 3 + 1 | 487 | 3.5 | not timed |

All five had the same machines. So at this rate the cost is rounds, not checkouts: each of 24 shards starts a round as soon as its last
has ended, and a checkout waits for about eight of them.

## At 20,000 a second

The share accepted, and CPU for each *offered* checkout.

| Machines | 4 reactors | 3 reactors | 2 reactors | 2 reactors, 6 + 3 shards |
| --- | --- | --- | --- | --- |
| A | 88%, 259 | 94% | 81%, 230 | |
| B | 87% | 90%, 252 | | 85%, 227 |
| C | 93%, 259 | | 92%, 231 | |

A commit took 40 to 50 ms in all of them, though an fsync took 1 to 2 ms and no reactor was over two thirds busy. The rest is the
machines' tunnel, which took 1.5 cores and waits for a CPU at each of its hops.

On 24 machines at 100,000, two reactors took 352 us where four took 403, and the outbox's step fell from 575 to 238 ms on the
node that was sampled. Both refused 1% to 2% of first attempts.

## At 25,000 a second

Admission was set to hold a save to 400 ms and not 100, to see whether the refusals were its own doing.

| Machines | As it is | `nice` 10 | `SCHED_BATCH` | 2 ms between a reactor's turns | 3 ledger shards |
| --- | --- | --- | --- | --- | --- |
| A | 94% | 92% | | 89% | 86% |
| B | 94% | | 90% | 92% | 87%, with 3 reactors |
| C | 89% | 93% | 93% | | 95% |

They weren't: with 3.3 of 4 cores busy and a quarter of one stolen, it still refused, and a save took 230 ms. Collections then paused for
up to 190 ms, and for 7% of the time, because a checkout that waits longer is copied more often.

## The choice

The defaults stay. Fewer shards or reactors are cheaper in the middle of the range, and lower the peak, which is what a sale needs.
A cluster that will never pass 5,000 a second can be founded with `--checkout-shards 3 --ledger-shards 3`, but its ledger shards are for good.

Three reactors won both of their pairs, by 3 and 6 points. That wasn't taken. An existing cluster's four leaders on a node would then share three
reactors unevenly, and on one machine `peer.json` needs all four.

**Wrong guesses.** That a lower priority would let the tunnel through and shorten rounds. That naps would fill batches here, though
they had failed on loopback. That tuning the gateway calls and requests would matter: no method of theirs has over 1% of the samples.

**What would be next:** rounds that a node's shards share, so that their number no longer depends on the number of shards.

## Six shards at least, and not twelve

With [a tick](tick.md#measured), each shard has a round in each tick, so shards beyond the reactors' number are a fixed cost. In 0.5 a cluster is founded with at least six of each kind. That changes only those of six reactors or fewer.

Six took 8% less CPU than twelve at half load, and added 56 ms at p99 against 132. Near the limit there was no gain: six carried 17,033 twice, and twelve 14,700 and 19,367. Three, which is one for each reactor, began to refuse at about 9,000,
beside 12,833 for twelve on the same noisy host.
