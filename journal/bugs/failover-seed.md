# failover-seed

**Found by** 1 seed of 2,000 of the suite `failover`. **Fixed.**

**How it showed.** A node still named a lost leader after 500 ms.

**Cause.** Its replica had just restarted from a copy. Until such a replica heard a leader, the node went by the directory's report, which lags by seconds.

**Fix.** A replica that goes on after a copy says that it knows of no leader, until it hears one.

**Cost.** That node's requests for the shard wait for one heartbeat after a copy.

**Test.** `StateCopiesTest.aFollowerThatHasJustRestartedFromACopyNamesNoSilentLeader`. The seed itself no longer plays the same run.
