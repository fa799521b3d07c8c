# strays-slow-a-run-for-a-minute

**Found by** a model-run test of the fix of [run-floods-small-gateway](run-floods-small-gateway.md), which caused it.

**How it shows.** The gateway refuses a fifth of all calls at random, beside checkouts. A simulated run of 3,000 payouts takes 66 to 86 s. It takes 8 s when 12% are refused. Each payout is made once.

**Cause.** The strays bring a limit, which is soon lifted. For the next minute each refused payout slows the run, and the strays hold it at about two payouts a second on a node.

**What failed.**

| Tried, once a joint trial has shown strays | Result |
| --- | --- |
| Refusals no longer slow the run | It still took 68 to 82 s at a small shop, since it doubles only in 10 s |
| The run forgets the limit | 14 to 24 s at a busy shop, and 28 to 84 s at a small one. But at least 17 seeds of 300 of `payout-run` failed, against 9, with up to 28% of the checkouts refused |

A late run costs less than refused checkouts, so neither was kept.

**Fix.** With [one budget](../gateway-budget.md), a run has no pace of its own that outlasts a limit.

**Test.** `RefusedTransfersTest.straysThatBroughtALimitDoNotSlowARunForAMinute`.
