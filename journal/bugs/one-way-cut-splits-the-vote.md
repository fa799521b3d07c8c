# one-way-cut-splits-the-vote

**Found by** a model-run test of [a cut-off leader](old-stall-keeps-cut-leader-in-office.md), on real processes. **Fixed.**

**How it showed.** Zones were 100 ms apart, and a leader was cut off in one direction. Writes waited 3 s, and up to 4.8 s in the simulation.

**Cause.** Such a leader's appends thin out, so one follower stood too early, with a log that was behind. The other remembered that, and skipped that follower's turn once the leader was really gone.
Both then stood at once. Their next terms began less than a message's flight apart, so they split the vote up to four times.

**Fix.** The times are the slowest write in 12 seeds.

| Change | The leader hears nobody | Nobody hears it |
| --- | --- | --- |
| None | 4,834 ms | 3,775 ms |
| A rival counts as behind only while there is no leader, and the worse of two candidates waits 500 ms longer | 2,205 ms | 1,385 ms |
| A leader also tells its followers that it has stepped down | 1,830 ms | 1,385 ms |

With syncs of 1.2 s, that word left a shard without a lease for 12 s in 2 seeds of 31. So a leader whose commits are slow says nothing.

We first suspected that the library reported no change of role when it lost its leader. It does.

Seed 7300026 of `failover`, whose write took 798 ms, had the same cause. On its build it passed once a rival counted as behind only without a leader.

**Cost.** If the better candidate dies just after a split vote, the election takes 500 ms longer.

**Test.** `OneWayCutTest`.
