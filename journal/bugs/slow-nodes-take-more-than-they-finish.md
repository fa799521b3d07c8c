# slow-nodes-take-more-than-they-finish

**Found by** a model-run test, after [a reverted design](../short-turns.md) had collapsed in the same way.

**How it showed.** Three one-core nodes ran without the optimizing compiler and without inlining, which makes them about five times slower. They were offered carts of 50 legs at 450, 900 and then 2,250 a second.
They completed 277, 167 and 68 a second, and 9,986 payments weren't final within a minute. The tools were nearly idle, and the audit found nothing else.

**Cause.** A queue counts on a least pace of 2,000 orders a second for each reactor, and on a least room of 32 writes. These nodes could finish 110 a second each. Saving is the cheap part, so they saved up to twice that, and the rest piled up as open calls, where no queue shows it.

**Fix.** That least pace and room are now a *credit* (`SpareTime`). While saves are slow or refused, the node times its loops' turns. Turns of over 100 ms wear the credit down to the pace that the node has kept up for half a minute, and shorter ones bring it back. A slow disk or a distant replica leaves the turns short, and so costs no credit.

With it, the same workload completed 281, 323 and 291 a second, and passed its audit, with every payment final within 15 s. That run was on another machine of the same kind.

## The options

Each row is one run of such nodes at 350, 700 and 1,750 a second, for 25 s each. *Withheld* is the share of the CPUs' time that the host took, so compare the open checkouts more than the rates.

| Design | Withheld | Finished a second | Most open at the last rate | Last of 300 final, s after the load |
| --- | --- | --- | --- | --- |
| As it was | 2% | 304; 328; 238 | 14,515 | **16 never, in 70** |
| The same again | 11% | 290; 294; 228 | 16,449 | 43 |
| A tenth of the cap on open calls | 13% | 277; 304; 248 | 3,700 | 12, and leaders were lost all along |
| A pace and room that go by the cart's size, set by hand | 10% | 286; 293; 291 | 4,903 | 11 |
| A least pace that fades in any overload | 11% | 286; 281; 305 | 9,627 | 27 |
| Both of those | 6% | 284; 324; 334 | 1,318 | 4 |
| The credit, at least a tenth, and 1.25 times the pace shown | 16% | 235; 271; 204 | 7,988 | 32 |
| **The credit, at least a fiftieth, and with no slack while it is low** | 0% | 319; 404; 494 | 3,024 | 4 |

Fading in any overload would also cut the room of a node that only waits for its disk or its archive. A cart's size says nothing of its funding or of the machine.

We first let a moment of short turns count as time to spare. That made the refusals between stalls more erratic in the model, so it now takes a second.

## Nodes of the usual speed

These ran before the fix, on three one-core nodes of a calm machine, one run each. Every audit was clean, and every payment was final within 29 s.

| Carts | Offered a second | Completed | At five times the first rate, of the second |
| --- | --- | --- | --- |
| One leg | 18,000; 36,000; 90,000 | 16,200; 32,500; 25,000 | 77% |
| About four | 12,000; 24,000; 60,000 | 10,600; 18,800; 15,700 | 84% |
| 50 legs | 1,500; 3,000; 7,500 | 1,160; 2,300; 1,810 | 79% |

The second rate is about their capacity, so the third is only two and a half times that. **They miss the aim of 90% there,** and this fix doesn't address it. With small carts a node refuses five requests for each that it takes, and we didn't measure what each costs.

**Cost.** Every 50 ms a node goes through its queues three more times. Its loops have a timer only while it is strained. A node whose turns stay that long now refuses sooner, as a cold or starved one may.

**Left.** Such slow nodes can still lose a leader for a moment as an overload begins.

**Test.** `FullLoopTest.aSlowNodeWithLargeOrdersTakesNoMoreThanItFinishes`. Its checkouts add 3 s at p99, and 14 s without the credit.
