# slow-disks-keep-leader-from-gateway

**Found by** a model's reading of this project's manual and journal.

**How it showed.** With every sync 600 ms slower and steady writes to a shard, its accepted checkouts didn't reach the gateway until the writes ended.

**Cause.** A [lease](../fencing.md) lasts 525 ms from the sending of a confirmed round, and a round waits for a follower's disk. So each lease had ended before it was granted.

**Fix.** A leader whose last commit took over half a lease sends a `Renewal` when its lease is a third spent. A follower of that leader and term answers at once, and counts it as a heartbeat.

**The arithmetic is unchanged.** A renewal leaves at *s*, and the lease ends at *s* + 525 ms. Each follower of the majority got it at some *t* ≥ *s*, had then voted in no later term, and helps elect nobody before *t* + 700 ms.
Any successor needs one of them, so 175 ms are to spare, or 25% of the clocks' speed. None of this needs a disk: a follower that crashes waits 700 ms from its start.
The answer says nothing of the log, commits nothing and serves no read. The library never sees it, so a leader whose disk hangs still steps down.

| Considered | Verdict |
| --- | --- |
| A longer lease and timeout | Every failover would be slower, and some disk is slower still |
| Count the lease from the answer | A delayed answer would stretch it past the follower's promise |
| Renew beside any late round | A leader whose disk has just hung would keep its followers from electing for longer |

The first version renewed at every tick. Where commits were slow for want of CPU, that only added messages: in a simulated [starved cluster](crowded-restart-misses-the-minute.md) it halved the checkouts accepted, from 655 to 765 down to 295 to 395 in four seeds.
So one renewal is out at a time, and one that takes over half a lease is followed by 5 s without any. Then 562 to 739 were accepted.

**Cost.** A new message between nodes, so it waits for the level of 0.4. Quick disks never send it. If a leader's disk hangs when all were slow already, its followers count their 700 ms from when it steps down.

**Test.** `SlowCommitsTest.theLeaderStillCallsTheGateway`, and `aLeaderThatIsCutOffLosesItsLeaseBeforeAnotherLeads`. The first version of the test repeated a cancel, which is answered without a commit, and so passed without the fix.
In the script that first showed it, checkouts are final after 8 to 12 s.
