# Admission control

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

**The rate limit** has no interval. The usual scheme, cutting the rate once for each period that saw a refusal, needs
enough calls in a period to mean something, and one lane of a small shop makes eight a second. Instead each 429 takes 2
calls a second off and each other answer adds 0.06. The rate settles where those cancel, at 3% throttled, at any size and
with any number of lanes. On `brownout.json` at base 500 the share was 1.6%.

That rule alone recovers at 6% a second, which would take minutes after a full outage. So after 2 s and 30 answers with no
refusal, each answer adds a whole call a second.

**A silent gateway sends no 429**, so it needs a second rule: while calls time out, the calls owed may be at most 12 s of
the best rate lately seen. We first thought of a fixed cap, but one large enough for the sale's ramp is twenty minutes of
a small shop's work.

**The nodes' own overload** is seen as the age of a shard's oldest uncommitted write. That one signal covers CPU, disk and
slow followers.

Only a request that would start a saga is refused. A duplicate of an accepted checkout gets its answer, since a 429 there
would tell the client that a payment under way was never saved.
