# slowest-disks-leave-shards-leaderless

**Found by** two cases of `SlowCommitsTest`, once unrelated changes had given their one seed other random numbers. 0.4.0 has it too.

**How it showed.** Every disk is slow, under steady writes. These are 30 seeds of each build.

| | 0.4.0 | The build of that day |
| --- | --- | --- |
| Syncs of 1,200 ms: the share of 50 s in which a shard had a lease | 64% to 92% | 63% to 100% |
| Seeds in which that was over the test's 80% | 15 | 15 |
| Syncs of 800 ms: seeds in which three tries began no backup | 7 | 3 |

**Cause.** A leader steps down after 700 ms without an acknowledgement, and acknowledgements wait for the followers' disks. It allowed for slow disks only if its own election had been slow.
So when the disks slowed down later, every leader stepped down, though nobody could do better. The election and the hand-back that followed each took several syncs in a row.

**Fix.** A leader whose round is stuck on its followers asks them for a renewal, which waits for no disk. If they answer, they are alive and slow, and it allows twice as long as they have taken so far.
A leader that is stuck on its own disk still steps down. A pause between the backup's tries, which was tried first, only hid some of it.

| With the fix | |
| --- | --- |
| Syncs of 1,200 ms, 150 seeds: the share of 50 s with a lease | 92% to 100% |
| Syncs of 800 ms, 299 seeds: three tries began no backup | 2 |

**The last seeds.** In those, the three tries came within 6 ms. We guessed at a leader whose own sync ended late, and allowed it three times as long, which changed none of 434 seeds. In all 7 that failed, the directory was between two leaders, which takes 1.6 s or more on such disks.
A backup now waits up to 2 s for leaders, and none of those seeds fails. A new leader whose election happened to be quick can still step down before its first commit, since it asks for no renewal until then.

**Test.** `SlowCommitsTest` keeps the old limits over 31 seeds. The suite `false-alarms` counts the elections, and finds the planted bug `slow-followers-depose`.

**At a second for each sync,** three tries began no backup in 3 of 40 seeds, once other changes had shifted them, against 1 of 40 before. In the one that we traced, the directory had no leader for 13 s after a hand-over,
and the tries were used up in 6 s. A try now waits up to 5 s for leaders, and 1 of 40 seeds still fails.

**Why that election is long.** We traced every vote in two such seeds. A hand-over begins just as the disks turn slow. The heir's call for votes waits a second for its sync, so the leader gives it up and commits an empty entry. That call then deposes the leader, and can't win.
The other two stand together, since both have outwaited their turns behind one sync, and the heir goes on raising the term with its short log. Four terms of one to four syncs each follow, and nothing is stuck.

We had the loser of a split vote yield for five more syncs. That changed nothing: in 80 seeds, 17 shards went over 5 s without a lease either way, the longest for 11.4 s, and one backup failed. It wasn't kept.
