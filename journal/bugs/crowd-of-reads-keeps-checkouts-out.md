# crowd-of-reads-keeps-checkouts-out

**Found by** a model's run of `waiting-crowd` with more seeds.

**How it shows.** 2,000 shoppers wait at their challenges, at a gateway of 50 calls a second. In 7 seeds of 100, such as 1027, 4 to 7% of other checkouts get 429. Of 300 further seeds 24 failed, with up to 22% refused. No answer is wrong.

**Cause,** in the one seed that was traced. A node had lifted its limit, and ten seconds later counted on enough capacity to read the whole crowd. The reads fell due together, and 490 went out in one second.
Their repeats then queued ahead of checkouts for six seconds.

**Fix.** With [one budget](../gateway-budget.md), a rate grows only while it is used. A read that was queued under too high an estimate steps back to the polls when its turn comes. 44 seeds passed, 20 of them new.

**Test.** `GatewayBudgetTest.aCrowdIsNotReadAllAtOnceSoonAfterALimit`.
