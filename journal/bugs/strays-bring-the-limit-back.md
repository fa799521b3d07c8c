# strays-bring-the-limit-back

**Found by** a model's run of `AdaptiveRateLimitTest` and `stray-refusals` with other seeds. It is **fixed**.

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

**Three rarer forms** showed with more seeds.

| Cause | Seen in | Change |
| --- | --- | --- |
| The bar for a first limit made no allowance for chance in its 12% | 4 seeds of 64, with 10% strays at 20 calls a second | It does now: none of 64 |
| A sample that began in an outage was ended by a stray, and cut the rate to its floor | Seed 4003 of `stray-refusals` | A round without refusals starts a new sample. Keeping the count of vain cuts for longer was no better in the model |
| The minute's retest took 24 calls for the share of strays: 24%, where it was 40% | Seed 4056, the only one of 4001 to 4100. It accepted 93% of the checkouts | It keeps the last minute's share, in so far as chance explains the difference (d8b870a5). All 100 seeds pass |

**Tests.** `RatekeeperTest.straysThatFollowOverloadSeldomBringTheLimitBack`, `norDoTheyAtAShopWithFewCalls` and `aRetestWithFewCallsDoesNotLowerTheShareOfStrays`, and `RareSeedsTest.anOverloadThatHasEndedDoesNotMakeStraysPassForOne`.
