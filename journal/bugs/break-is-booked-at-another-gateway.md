# break-is-booked-at-another-gateway

**Found by** a model-run test on real processes, before 0.5 was released. **Fixed.**

**How it showed.** A sale of 1,000 at a second gateway had 400 refunded, and was then charged back in full. The break for the 400 was posted to the first gateway's clearing account, which nothing had used.
The sum of both accounts was right, but payouts choose their gateway by those accounts.

**Cause.** `Difference` and `Booked` each had a constructor without a gateway, which meant "where the id hashes to". That was true until 0.5 let an order choose. Five callers still relied on it:

| Record | Effect |
| --- | --- |
| A leg that was refunded too much or too little | Its break and entries were at the wrong gateway |
| A payout that came back and then failed | The same |
| A failure's row without a reference | Its break lacked the gateway of its feed |
| A reversal that failed late and was made again | Its row was looked for in the wrong feed, which opened a false `duplicate` break for some seconds |
| A fee or bank transfer | Its late fact named no gateway. Its entry was right |

**Fix.** Both constructors are gone, so every caller has to say which gateway it means. The record of a failed reversal now stores its gateway, if its checkout names one. Reading it from the checkout instead would have made matching wait for evicted history.

**Why the simulation missed it.** Its suites with several gateways had no late facts, and those with late facts had one gateway. The `second-gateway-*` suites now run the latter beside a retired first gateway, whose books must stay empty. Seven of the first eight seeds of `second-gateway-reconcile` showed the bug.
We first only drained that gateway, but a payout rightly goes there when the other one is overdrawn.

**Test.** `SecondGatewayTest`, `FailedPayoutTest.whatCameBackTwiceIsABreakAtThePayoutsGateway`, and those suites, with the planted bugs `excess-at-hashed-gateway` and `failed-reversal-at-hashed-gateway`.
