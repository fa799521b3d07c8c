# strays-bring-the-limit-back

**Found by** a model's run of `AdaptiveRateLimitTest` and `stray-refusals` with other seeds.

**How it shows.** A gateway refuses 20 to 50% of calls at random, after an overload. A node that had lifted its limit sets it again, and refuses checkouts until its next trial. No answer is wrong.

**Cause.** The share that a node took for strays came from the few calls under a low limit, in an average that started at zero. It was often half the real one, and could only fall, so chance soon passed for overload.

**The first fix,** since deleted. The average starts from ten calls, not 200. And once a joint trial has shown strays, the share follows what the node sees without a limit.

| Starts of 300 with under 95% through, in the model | 100 calls a second, 30% strays | 50% strays | 40 a second, 30% |
| --- | --- | --- | --- |
| Before | 22 | 59 | 89 |
| The average alone | 21 | 15 | 91 |
| The rising share alone | 2 | 23 | 77 |
| **Both** | 3 | 4 | 85 |

`stray-refusals` failed 1 seed of 150, where it failed 4.

**Cost.** An overloaded gateway of 100 calls a second refuses 5.9% of three nodes' calls in the model, where it refused 4.8%.

**What failed.** Letting the share rise for 10 s after any lift took overload for strays: 13% refused there.

**What that left.** At 13 calls a second on a node, a trial has three calls, and shows little. A node's first limit among strays can also come at any time, and costs checkouts for about 10 s.
And what the trials showed of a real overload outlasts it. In seed 2143 of `stray-refusals`, the only one of 300 to fail, that brought a node's limit back among the strays that followed, and 13% of the checkouts got 429.

**Fix.** With [one budget](../gateway-budget.md), a test has the whole cluster's calls. At 40 calls a second among 30% strays, 4 starts of 300 are held back, where 85 were.

**Tests.** `RatekeeperTest.straysThatFollowOverloadSeldomBringTheLimitBack` and `norDoTheyAtAShopWithFewCalls`, and `RareSeedsTest.anOverloadThatHasEndedDoesNotMakeStraysPassForOne`.
