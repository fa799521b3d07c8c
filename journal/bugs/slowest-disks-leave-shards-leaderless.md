# slowest-disks-leave-shards-leaderless

**Found by** two cases of `SlowCommitsTest`, once unrelated changes had given their one seed other random numbers. It is **open**, and 0.4.0 has it too.

**How it shows.** Every disk is slow, under steady writes. These are 30 seeds of each build.

| | 0.4.0 | The build of that day |
| --- | --- | --- |
| Syncs of 1,200 ms: the share of 50 s in which a shard had a lease | 64% to 92% | 63% to 100% |
| Seeds in which that was over the test's 80% | 15 | 15 |
| Syncs of 800 ms: seeds in which three tries began no backup | 7 | 3 |

**Cause.** Not traced. In the seed that was read, the backup was refused because a shard had no leader.

**Tried.** A pause of a second between the backup's tries left 4 and 1 such seeds. Nothing was changed in the product.

**Test.** `SlowCommitsTest.andNearlyAlways` and `aBackupAlwaysBeginsWithinAFewTries` keep the old limits over 31 seeds, and are expected to fail. Beside them, every seed must complete its sale and have a lease for 60% of the time, and 24 must begin a backup. Those floors are lower than the old limits, and only guard against its getting worse.
