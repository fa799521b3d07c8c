# one-peer-inherits-every-leader

**Found by** a model-run measurement of [the opening](../the-opening.md). **Fixed.** Nothing was lost.

**How it showed.** With two of six nodes down, two survivors were full and refused checkouts, while the other two were a third idle.

**Cause.** The order of a shard's election came from its index, by a formula that gave every sixth shard the same one. Leaders were evened out only once the node counted as dead, after a minute.

**Fix.** From level V0_8, `Succession` deals each node's shards of each kind out to its peers. It costs one pass over the shards for each placement in which a node needs it.

**Test.** `PlannerTest.aDeadNodesShardsAreDealtEvenlyToItsPeers`.
