# check-reads-evicted-histories-in-turn

**Found by** seed 3 of `tiered-take-over`. It was a bug in the simulation's check, and not in the product. **Fixed.**

**How it showed.** The run failed with "the replicas of [3] never caught up", though all three were current.

**Cause.** `ReplicasAgree` looks every 50 ms, and each look fetches one more outline of an evicted history. That was 10 KB a second in this run. It read the three replicas in turn, and their 228 KB each took more than its 60 s.

**Fix.** All replicas fetch at once. The limit and the comparison are the same, and the run that failed then passed. A history three times as long would still outlast the limit.
