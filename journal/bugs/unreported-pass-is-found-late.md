# unreported-pass-is-found-late

**Fixed, unless the gateway's rate falls while a crowd waits.** **Found by** a model's reading of this project's manual and journal.

**How it showed.** While the gateway was at its rate limit, a pass with no callback and no `resume` could take minutes to be found.

**Cause.** Those reads had the lowest rank, and were skipped after a second. One that was refused waited for the next, 30 s later.

**Fix.** They rank with authorizations, and a refused one is repeated. [Admission](passed-shoppers-wait-minutes.md) keeps the crowd so small that they need a quarter of the rate at most.

**What is left.** If a crowd's reads would need over half the rate, they are skipped as before. 2,000 shoppers need 67 reads a second, which a gateway of 50 can't give in any order.

**Cost.** At the limit, reads take the place of new checkouts.

**Tests.** `ShopperDeadlinesTest.challengesAndHoldsEndWhileASaleFillsTheGateway`, and `aCrowdFromBeforeTheLimitShowedEndsInTime`, which is expected to fail.
