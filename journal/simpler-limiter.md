# A simpler limit for a gateway

**Not kept.** It is in 2fa908527, and the next commit reverts it.

**Problem.** [`RateController`](gateway-capacity.md) has sixteen constants, five flags and three ways to grow. A review proposed a limit that is just a multiple of what the gateway has lately taken, plus a constant, as in gRPC's and Envoy's adaptive throttling.

**What was built.** Only the controller was replaced, by one of under half its length. The proposal also had every request take a token first, which wasn't tried.

Two parts had to be added at once. With a fixed multiple, stray refusals shrink the limit without end, and their share can't be told from an overload's without sending less for a moment. So it probes every 12 s. And a limit that is lifted as soon as nothing is refused brings a flood each time, so the multiple grows while it is calm.

| Form | Unit tests that fail, of 64 |
| --- | --- |
| The present controller | 0 |
| A multiple of 1.04, lifted at once when refusals end | 25 |
| **1.03, which grows while it is calm, and is lifted after 8 s** | 12 |
| The same, growing twice as fast | 15 |
| The same, with a window of 0.4 s in place of 1 s | 15 |
| That window, with slower growth and a lift after 5 s | 12 |
| A multiple of 1.1 | 19 |

The bold form then played three seeds of each of eleven admission suites, beside the present one. Both passed ten. **It failed all three seeds of `lost-owner`,** which the present one passes. `capture-flood` outlasted our time limit with both, and the other suites weren't played.

Its unit tests fail on small gateways, on the return from an outage, and on a change of the budget's owner. Some of them pin details of the present design, but others bound what is refused or taken, and each of those cases would need a rule of its own again. We didn't trace them one by one.
