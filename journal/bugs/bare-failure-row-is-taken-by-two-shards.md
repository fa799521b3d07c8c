# bare-failure-row-is-taken-by-two-shards

**Found by** a model-run test of the fix of [bare-failure-is-lost-between-two-readings](bare-failure-is-lost-between-two-readings.md), which caused it.

**How it showed.** With three checkout shards and no fault, most failures whose rows had no reference were booked, and also opened a break. After the write-offs clearing read 42,000 for a gateway that held 50,000, and `reconcile` passed.

**Cause.** The shard of the row's id asked `Ownership` whether the checkout was its own. That knows only the ids in the shard's range, and says yes to all in a shard that has never split. That fix's tests had one checkout shard.

**Fix.** The checkout must also be in the shard's range, which the placement tells and no split changes.

**Cost.** None.

**Test.** `BareFailuresOnManyShardsTest`, also before, during and after splits.
