# init-hangs-beside-older-node

**Found by** a model-run test of upgrades.

**How it showed.** `init` with one node of 0.3.0 among newer ones sometimes never ended.

**Cause.** The node with the lowest address founds the cluster at its own level. If it was a newer one, the cluster turned the older node away, and its shards waited for that node's replicas.

**Fix.** A node that enlists adds its level, which older builds don't read. The founder refuses while a node is older than itself, and names it. Founding at the older level would need to tell 0.2 from 0.3, and neither says.

**Cost.** None.

**Test.** `StartingTest.initNamesANodeOfAnOlderReleaseAndWorksOnceThatIsUpgraded`.
