# leader-zone-leaves-shards-out

**Found by** a model-run test of the operator's tools.

**How it showed.** With four zones and three replicas, `cluster leader-zone` left some shards led from elsewhere for good.

**Cause.** The setting chose among a shard's replicas, and nothing put one in that zone.

**Fix.** `Hosts` counts a first replica in the leaders' zone as better than any other place, so the planner moves one there.

**Cost.** With more zones than replicas, the command now moves data, and that zone's nodes hold a replica of every shard.

**Test.** `PlannerTest.everyShardGetsAReplicaInTheLeadersZone`.
