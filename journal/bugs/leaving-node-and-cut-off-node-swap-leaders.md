# leaving-node-and-cut-off-node-swap-leaders

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** After SIGTERM beside a node that reached only it, two shards changed hands about 110 times in 17 s, and 1% of writes got 503 or 504.

**Cause.** Since [leader-with-one-link-stays-in-office](leader-with-one-link-stays-in-office.md), each of the two wanted to hand over. A node that is stopping said so only for the shards of which it is the preferred leader.

**Fix.** It says so for all its shards, so the other keeps them.

**Cost.** None.

**Test.** `OneLinkTest.aNodeThatIsStoppingIsNotHandedTheShardAgain`.
