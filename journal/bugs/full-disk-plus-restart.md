# full-disk-plus-restart

**Found by** a model-run test of the core.

**How it showed.** One node's disk was full or hung, and another restarted. Idle shards then had no leader, with two healthy nodes up.

**Cause.** A report to a starting replica waited until the whole log was synced. On an idle shard the stuck replica went on answering heartbeats, so it wasn't out either.

**Fix.** A leader reports its log at once, and any other replica what it has synced. A report waits only for a new epoch, or for the record that the replica has caught up. The roll call waits for the same, so
a replica that can't report is taken out. This needs [commits to wait for the leader's disk](commit-rests-on-followers-alone.md).

**Cost.** None of its own.

**Test.** `one-failing` and `five-one-failing`, which find the planted `report-waits-for-disk`. `RestartRuleTest` has what is reported, and what it waits for.
