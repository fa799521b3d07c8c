# slow-repair-seeds

**Found by** fresh seeds of the suite `damaged-histories`. **Fixed.**

**How it showed.** A history with dozens of damaged records was still damaged a minute after the heal, in about one seed of 200.

**Cause.** The scrubber takes a step every 2 s, and stops at the first damage. Where the peers' copies are damaged too, each repair covers only a short stretch, so each record took 2 s.

**Fix.** For 2 s after a repair it takes a step at every tick. One extra step wasn't enough, since that only reaches the next damage and doesn't report it.

**Cost.** Up to 5 MB more are read after each repair.

**Test.** `LongRepairTest.damageThatIsScatteredOverAllReplicasIsRepairedWithinAMinute`. Seed 34 of `damaged-histories` failed without it, on that day's code.
