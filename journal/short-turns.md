# Short turns in overload

**Not kept.** Three designs were built, and none showed a gain on real nodes that outweighed its losses. Both aims are missed.

**Problem.** At twice its capacity, a cluster saved an order in about 200 ms, and yet added 1 to 3 s to it. The aims were 500 ms at p99 for those accepted, with 90% of the capacity still finished, for any size of cart.

The load generator now also times a checkout from the attempt that was accepted (*once taken*). From the first click, no rule can meet that aim. A refused client pauses for 1 to 3 s, and at twice the capacity two in five of the accepted are on their second attempt.

## Where the queues stand

These are three one-core nodes with real orders at 28,000 a second, of which they can save about 12,000. They had 0.7.0's admission, and [the starved queues](bugs/full-nodes-starve-their-queues.md) were already mended. It is one run, of traced checkouts.

| Mean, ms | At 11,200 a second | At 28,000 |
| --- | --- | --- |
| The client, the node and the leader, both ways | 106 | 130 |
| To the gateway and back, twice | 85 | 93 |
| Waiting for four rounds to start | 183 | 251 |
| The four rounds | 271 | 467 |
| The outbox, and the ledger and back | 169 | 259 |
| **All** | **814** | **1,200** |

No hop stands out. A full loop takes all that has come in each turn, so its turns grow, and each hop costs one or two of them. A checkout has some 22, and [admission](admission.md) saw only the four of its save.
Long turns are also what lets a node carry more, since each has a fixed cost. So **a shorter wait always costs sales,** and the question is how many.

## The options

| Design | Result |
| --- | --- |
| Longer ticks, of 24 to 96 ms, in place of turns that run freely | No gain on slow nodes. They were beyond their capacity in that run, where no tick holds, so it says little |
| A room of 40 to 100 ms | On slow nodes, 329 / 770 ms at p50 / p99 beside 955 / 2,410, for 8% fewer sales. Dropped by reasoning: a save that waits for an archive or a far replica would look like a queue |
| One pace for the node, set by its own turns (5560c0231) | See the next table. It starved the slowest node's shard, from 1,850 orders a second to 450. A cold cluster fell to 1,200 a second, and needed half a minute to reach 4,000 |
| The same in each queue, which then counts only on its measured pace (31802984a) | On slow nodes, 749 / 1,169 ms beside 2,263 / 4,415, but **a quarter fewer sales** |
| Short turns only above the pace that any node has, which goes by the size of its carts (the commit "Hold a deeply overloaded node to short turns, and weigh its orders") | It met both aims at twice the capacity in a model, and gained nothing on real nodes: see below |

*Slow nodes* ran without the optimizing compiler and without inlining, so that five CPUs could offer twice their capacity. They are about four times slower than real ones, and this machine's speed moved by a third between runs.

The design with one pace for the node took turns in one run of real nodes:

| Aim for a turn, ms | None | 30 | 20 | 14 | 10 | 7 |
| --- | --- | --- | --- | --- | --- | --- |
| Completed a second | 9,340 | 9,473 | 9,475 | 9,097 | 7,214 | 7,226 |
| Once taken, p50, ms | 1,017 | 857 | 718 | 774 | 419 | 137 |
| p99 | 2,779 | 1,967 | 1,681 | 1,470 | 750 | 721 |

## The last design

- A timer on each loop measures its turns, only while the node is overloaded (`TurnLengths`). That owes nothing to distance or disks.
- Once as much is refused as saved, a queue's pace falls by up to 15% or rises by up to 25%, until a turn holds about 60 checkouts of four legs, or lasts 12 ms. We estimate a turn's fixed cost at six checkouts.
- It doesn't act while less than half as much is refused. So a stall, a short step and a mild overload are carried as before, with their long waits.
- The pace that a node counts on before it has shown one was 2,000 orders a second for each reactor. That is four times what it can do with carts of 50 legs, so it now goes by the mean cart. It is also the floor of the rule, so slow and cold nodes lose nothing to it.
- A queue keeps three quarters of an even part of its node's pace. In the model, the first queue to refuse took all of a mild overload, and fell to a third of the others' pace.

This is `LoopModel`, which has one loop with a fixed cost of 1 ms a turn. These are not runs of the product. Its capacity is that at turns of 20 ms, and the figures are from the 10th to the 30th second of overload.

| Finished, of capacity; once taken at p99 | Before | After |
| --- | --- | --- |
| Four legs, twice the capacity | 96%; 787 ms | 91%; 415 ms |
| Five times | 82%; 734 ms | 79%; 480 ms |
| Fifty legs, twice | 104%; 3,086 ms | 98%; 533 ms |
| Five times | 104%; 2,650 ms | 97%; 529 ms |

## Measured

Three one-core nodes got real orders at 26,000 a second, which is about twice their capacity. Each build ran once, on a host that withheld about an eighth of the CPUs' time just before. Both audits were clean.

| From the 10th to the 28th second of it | Without the last design | With it |
| --- | --- | --- |
| Completed a second | 8,724 | 7,978 |
| Once taken, p50 / p99, ms | 755 / 1,307 | 786 / 1,575 |
| From the first click | 1,907 / 3,992 | 1,938 / 4,182 |
| Refused, from 5 s after the load fell | None | None |

One pair proves no loss, but a change needs its gain, so it was taken out whole. Its weighing of carts wasn't compared on real nodes, and is the part most worth another try.

With it, slow nodes collapsed under carts of 50 legs at 900 and then 2,250 a second. They completed 101 and 45 a second, and the audit found 2,568 payments late. The tools were saturated too. The build without it [collapsed as well](bugs/slow-nodes-take-more-than-they-finish.md), and that entry also has five times the capacity on real nodes.

## Wrong guesses

- We expected one long queue, at the fronts or in the outbox. The three that we found were made by slices, and the rest is turns.
- We took a node's turns to follow its own intake. The slowest node kept turns of 130 ms with a quarter of its intake, since most of its work was the others' logs and entries.
- We let the first refusal count as deep overload. In the model, one stall of a second then cost refusals for four more.
- A least number of waiting writes seemed a good floor. On an idle loop it let everything in, whose cost came a second later.
- A profile showed 9% of the CPU in the JVM's `handle_wrong_method`, in stalls of 100 to 200 ms. Only the run that logged compilations had that, so we think that the log made the compiler's thread, of low priority, yield at a bad moment.

## What stands in the way

- **The slowest node.** Every checkout passes through its ledger shard, and only that node sheds load for it. The others would have to go by the ledger's delay or its turns. Unlike their own turns, those can be long for reasons that no refusal cures, so that needs a bound on what it may cost.
- **Refusals.** At twice the capacity, with one retry, a node refuses about three requests for each that it takes, and at five times about ten. In the model that alone leaves 82%.
- **The first seconds.** A step is carried like a stall, so its orders wait as before.
- The gateway's limiter wasn't replaced. [A simpler one](simpler-limiter.md) lost.
