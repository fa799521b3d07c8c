# isolated-leader-picks-impaired-follower

**Found by** a model's reading of the fix of [leader-with-one-link-stays-in-office](leader-with-one-link-stays-in-office.md), and then shown in the simulation.

**How it showed.** One node of seven reached only its two followers, of which one was short of disk. It handed the shard to that one, which kept it, though the other was healthy.

**Cause.** Replicas knew nothing of each other's health. An impaired leader handed over only to the directory's choice, which was the isolated node.
The directory makes another choice once that node is silent, so the first attempt at a test passed. It takes a directory's leader that still hears the node.

**Fix.** An impaired replica tells its peers so. A leader that is isolated or stopping takes a healthy follower first, and an impaired one only if there is no other.
An impaired leader whose preferred successor is unwilling hands over to a healthy peer. Two impaired ones still never pass a shard back and forth.

**Cost.** One more message between replicas, ten times a second from an impaired node, from the level of 0.4 on.

**Test.** `OneLinkTest.aLeaderThatReachesOnlyItsFollowersLeavesItsShardWithTheHealthyOne` and `twoImpairedFollowersDoNotPassAShardBackAndForth`.
