# stopped-members-freeze-all-leaders

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** Half of the members were drained and stopped, and not removed. An impaired node then kept its leaders, a restarted one was handed all of them, and drains didn't end. 0.3.0 didn't do that.

**Cause.** The fix of [leader-with-one-link-stays-in-office](leader-with-one-link-stays-in-office.md) counted the stopped members, so every node took itself for cut off. Such a leader made no other hand-over, and its peers' refusals put hand-backs off for ever.

**Fix.** A node that hears most of the members that have replicas isn't cut off. One that is, and finds no peer that isn't, goes by the usual rules.

**Cost.** While half of the nodes that have replicas are down, one that restarts is still handed its shards for some seconds.

**Test.** `OneLinkTest.membersThatWereDrainedAndStoppedIsolateNobody`.
