# crowd-of-reads-keeps-checkouts-out

**Found by** a model's run of `waiting-crowd` with more seeds.

**How it shows.** 2,000 shoppers wait at their challenges, at a gateway of 50 calls a second. In 7 seeds of 100, such as 1027, 4 to 7% of other checkouts get 429. Of 300 further seeds 24 failed, with up to 22% refused. No answer is wrong.

**Cause,** in the one seed that was traced. A node had lifted its limit, and ten seconds later counted on enough capacity to read the whole crowd. The reads fell due together, and 490 went out in one second.
Their repeats then queued ahead of checkouts for six seconds.

**It is open,** and no fix has been tried. Forgetting a limit more slowly would delay the reads that find an unreported pass.

**Test.** `GatewayCapacityTest.aCrowdIsNotReadAllAtOnceSoonAfterALimit` is expected to fail. It shows only the cause, since what a simulation refuses depends on its seed.
