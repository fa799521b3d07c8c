# first-round-meets-the-disk-probe

**Found by** seeds 810066, 810069 and 810102 of `far-slow-leader` on 0.5.0.

**How it showed.** With syncs of 60 ms at the leader, the run's first few writes took up to 140 ms. All later ones kept the limit.

**Cause.** The health check gives an idle log a synced write of its own, and the first round queued behind one. The suite is about a busy shard, whose log gets none.

**Fix.** The suite slows the disk once its first write is answered. Its limits are unchanged.

Two guesses were wrong. The pacing of rounds had let the round leave on time. `HeldAcks` waits for later entries too, but a version that didn't failed with the same times, and was taken out again.

**Cost.** On a slow disk, the first write after an idle second can still wait for two syncs.

**Test.** That suite, on those seeds.
