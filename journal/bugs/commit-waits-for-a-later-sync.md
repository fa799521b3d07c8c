# commit-waits-for-a-later-sync

**Found by** seeds 810066, 810069 and 810102 of `far-slow-leader` on 0.5.0.

**How it showed.** With syncs of 60 ms at the leader, a round now and then took 110 ms. The first guess was the pacing of rounds, but that round had left on time.

**Cause.** `HeldAcks` held a follower's acknowledgement until all of the leader's log was durable. That included later entries, which had just missed the running sync.

**Fix.** It waits only for the acknowledged entry.

**Cost.** None is known. It wasn't timed on real processes.

**Test.** The suite `far-slow-leader`, on those seeds.
