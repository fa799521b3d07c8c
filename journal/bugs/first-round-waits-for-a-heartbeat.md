# first-round-waits-for-a-heartbeat

**Found by** `OneWayCutTest`, whose seed 9 went from under 2,000 ms to 2,028 as other changes moved its timers. **Fixed.**

**How it showed.** With nodes 100 ms apart, a new leader had committed in its term, and then served no write for 280 ms.

**Cause.** It had caught its only live follower up with one append of all uncommitted entries, of which `AppendPipeline` knew nothing. A confirmation goes only to a follower that has been sent the whole log.
So the leader's first round, which is a bare confirmation, waited for the library's next heartbeat.

**Fix.** An answer that reaches the end of the log tells the pipeline so.

We first suspected the limit of four entries below which that append isn't made. Lowering it left this seed as it was.

**What is left.** Over 60 seeds of that case, the slowest writes were 1,978, 1,998, 2,004 and 2,028 ms before, and are now 1,846, 1,873, 1,978 and 2,004. So one seed that the test doesn't play still passes two seconds, as one did at 7fee2846.

**Test.** `OneWayCutTest`.
