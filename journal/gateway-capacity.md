# Sharing the gateway's capacity

The limit for each node that this page describes has been replaced by [one budget for each gateway](gateway-budget.md).

**Problem.** Everything accepted must be final within 60 s of a heal, at a gateway whose capacity nobody tells us: 100
calls a second for a small shop, 160,000 for the sale. A rate that is set by hand would be wrong for one of them.

**Options, measured.** `./tpay bench workloads/small-shop.json --base 20`: a gateway that takes 100 calls a second is
offered five times that, and is then silent for 20 s. One run each, on a busy machine; the rates don't depend on that.
The two losers are in f5fab17.

| | Calls an operation | Throttled | Completed, as a share of capacity | Peak unknown | Heal to last final |
| --- | --- | --- | --- | --- | --- |
| Back-off with jitter and the backlog limit, but no rate limit | 21.4 | 90% | 0.24 | 6,552 | missed: 3,541 late |
| A learned rate limit, admitting everything | 1.48 | 9.7% | 0.88 | 4,209 | missed: 4,642 late |
| **Both, with refusal at the door** | 1.30 | 4.2% | 0.91 | 432 | 29.7 s |

Back-off alone fails because its ceiling has to stay low for the 60-second promise, so thousands of calls each return
every 4 s. It also wastes the capacity that it gets, on new authorizations whose captures then can't get through.

**The rate limit** of 0.2.2 had no interval. The usual scheme, cutting the rate once for each period that saw a refusal, needs
enough calls in a period to mean something, and one lane of a small shop makes eight a second. Instead each 429 takes 2
calls a second off and each other answer adds 0.06. The rate settles where those cancel, at 3% throttled, at any size and
with any number of lanes. On `brownout.json` at base 500 the share was 1.6%.

That rule alone recovers at 6% a second, which would take minutes after a full outage. So after 2 s and 30 answers with no
refusal, each answer adds a whole call a second.

**A silent gateway sends no 429**, so it needs a second rule: while calls time out, the calls owed may be at most 12 s of
the best rate lately seen. We first thought of a fixed cap, but one large enough for the sale's ramp is twenty minutes of
a small shop's work.

## What that design missed

| Load on 0.2.2 | Result | Cause |
| --- | --- | --- |
| 120,000 captures at 100 calls a second | 21% of the orders undone. 740,000 killed two nodes | A capture "helps to finish open work", so it was never refused |
| A payout run at the same gateway | 64% of checkouts refused | Its calls ranked above authorizations, and each lane had its own queue |
| 1,500 pending payouts | They took all the capacity | Polls every few seconds for ever, in the first rank |
| Every answer after 6 s | No progress | A fixed timeout of 5 s, and a backlog limit from a rate that refusals lowered |
| 5% of calls answered 503 | Half of the checkouts refused | Any share over 3% drove the rate to its floor |

## One limit and one queue for a node

A lane of a small shop makes four calls a second, which is too few to learn from, and a run on one lane can't yield to checkouts on
another. So a node's lanes share `GatewayCapacity`. They report to it every 20 ms, and take its lock for a call only while a limit is in force.
A limit for the whole cluster would be better still, but would cost messages and a leader. Instead, a node whose checkouts wait puts up with more refusals
(3% at 2 s) than one with only a run (0.5%), and so wins capacity from it.

Strict priority can starve what was accepted, so the queue goes by deadline, and rank is a head start. The real order is at admission: runs stop at a wait of 0.5 s,
captures at 1 s, and checkouts at 2 s. Captures also have a share, or a shop in overload would only ever authorize.

Before any refusal, nothing is known of the capacity, and that is when a job sends its 740,000. So all work but checkouts starts slowly, from the pace at which calls settle.

## Strays

Two options were reasoned through and not built. Treating 503 as stray and 429 as a limit fails at a gateway that sheds with 503. Tolerating a larger share just moves the cliff.
What tells the two apart is that overload feeds on its retries and strays don't. So the limit starts only at 12% refused, and then holds the share at 3%.
For larger shares there is a trial: if cutting the rate to 60% doesn't lower the share, the limit is lifted.

The simulation's suites (`AdmissionSuites`) found these faults in our first versions, with gateways of 50 to 300 calls a second and 3 to 5 nodes:

| Version | What happened | Change |
| --- | --- | --- |
| Every refusal lowers the rate | A burst of 2,200 calls left a node at 2 a second with 4,500 queued, beside a node at 305 | Only as many count as the limit let through |
| The limit starts at 25% refused | Nodes without a limit held the share near 15%, and crushed those that had one. 61% of checkouts accepted beside captures, and 43% of calls refused in a brownout | 12%, measured over 3 s |
| A step of 2 a second at any rate | A node at 10 a second fell to the floor on a few unlucky refusals | A twentieth of the rate at most |
| Trials only by comparing two rates | A node at 4 a second with 5% strays stayed there: 58% accepted | A low limit is lifted after 10 s, then 20 s, and so on |
| Checkouts are refused when all calls ahead wait 2 s | The first window of captures kept them out for up to 20 s: 90% accepted | They count their own queue, and may wait behind captures |
| Every node speeds up alike when refusals stop | A run's node overshot by a third, and the refusals cut a node with checkouts from 52 a second to 13: 93% accepted | A run's node rises by at most 4% a second. 8 seeds then accepted 99.99% |

A gateway that takes under about 15 calls a second from each node still sees nearly 10% of calls refused, because of those trials.

The design rests on refused calls coming back. In a model without that, three nodes each took the others' excess for strays, and stayed at 63% refused.
With retries the share passes any threshold and all learn together. A job that can only refill a window might hold such a state, and seed 5 of `brownout` came close, with 13% refused.

In the model with retries, the mean share refused over 30 starts of 200 s was this:

| | 3 nodes, 50 a second | 3, 100 | 5, 50 | 5, 100 |
| --- | --- | --- | --- | --- |
| As it was | 34% | 10% | 47% | 37% |
| A failed trial returns to its rate, and overload's refusals aren't remembered as strays | 27% | 13% | 28% | 13% |
| **And no margin on the share of strays**, since the test for overload has its own | 11% | 6% | 18% | 10% |

Without retries 19 to 55% is still refused. One node can't tell strays from others' excess, so we tried having all nodes doubt their strays together
once a minute. That refused up to 11% of checkouts among real strays, in 4 seeds of 18, and was dropped.

**A look-up for ever.** On real processes, a limit of 100 a second that began together with a job of captures left the gateway full while about 10 captures a second were taken.
A refused call needs a look-up after 10 s, which allows a copy for 10 s more, and that copy went to the end of a longer queue. It now goes first (`sudden-limit`).

**Even spacing.** `payout-run` failed 2 or 3 seeds of 24. In one, the run's node had 2.5% of its calls refused and the others 60%: its evenly
spaced calls took each place as it freed. Transfers now leave at random intervals, and seeds 1 to 104 pass, of which the last 40 had no part in the choice. Doing that for every call failed 3 of 12 seeds of `brownout`.
A gentler start for the run, smaller cuts and a quicker recovery for the other nodes each still failed 2 of 32.

## Slow answers

The timeout follows the answers' times, as TCP's does. But if every call times out there is no sample. Doubling every call's timeout would
find the gateway's time, and would also leave the whole backlog waiting up to 30 s when a silent gateway returned, out of the 60 that we have. So one call at a time waits longer.
At a median of 12 s that alone took a minute to adapt, and accepted 81%: the probe was usually a replay, which got 409 at once. A 409 after our own timeout is itself a
sample, and with it all 12 seeds accepted every checkout.

Later 3 of 18 seeds failed, and accepted as few as 36%. In the one that we traced, replays timed out too, so there were no 409s, and a few probes moved the
average too slowly. A probe's answer now sets the mean outright. 1 of 24 seeds still fails, at 97% against a limit of 99%. Sharing the probe's time
with every kind of call, and not only with those that were timing out, changed nothing that we could see.
The cause was that one probe at a time, of 15 s, often timed out too. Probes now overlap, one every 2 s with the longest wait, and 96 seeds passed. On later code 1 of 24 failed:
a capture and its look-up each just outlasted twice the mean. Waiting 2.5 times the mean failed 2 of 36, and wasn't kept.
A longer wait for reads alone failed 1 of 48. Authorizations and captures now wait three times the mean, and seeds 1 to 96 pass.

## At full size

One run each, on a machine that was far too busy for timings to mean anything.

| Run | Result |
| --- | --- |
| `scripts/simulate.sh capture-flood --seeds 1`: 120,000 holds captured by 500 clients at 100 calls a second, beside 10 checkouts a second | All completed, every checkout accepted, 1.6% of calls refused |
| Three default nodes and `./tpay gateway` at 100 calls a second. 740,000 holds, each asked to capture once, within 97 s | 9,659 accepted and all completed 15 s later. The rest got 429, and all nodes stayed ready |
| Three default nodes, 120,000 holds captured by 100 clients at 100 calls a second, beside 5 checkouts a second. Only the first 6 minutes ran, with no audit | 32,203 taken, or 89 a second. Every checkout accepted, 2.7% of calls refused |
| The same, stopped after 4 minutes and read back a minute later | All 21,472 that were taken completed, and the other holds were untouched |

## Two ways to miss the minute

The simulation found both, as checkouts that weren't final 60 s after a heal.

- **A capture's age.** Since captures go out early, their keys date from the checkout's start. Polls went by that age, so after a
  slow authorization a pending capture waited 15 s for its first poll (`bad-packets`). Its pauses now start at 2 s.
  The first guess was that a probe had waited too long. Shortening it after a quick answer changed nothing.
- **A wait of up to 30 s.** A void was lost just before the heal and waited 25 s. Its next copy spoiled its key, which takes 35 s
  to prove (`busy`). The longest wait became 20 s, which made 15 seeds of 48 of `slow-gateway` fail. So authorizations and captures,
  whose proof is quick, have their 30 s back. The void had waited so long because any late answer raised every kind's mean, and a rare kind's never came
  down. Only a probe's answer amid silence does that now, and any kind's quick answers undo it.
