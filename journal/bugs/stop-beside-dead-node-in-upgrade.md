# stop-beside-dead-node-in-upgrade

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** During an upgrade one node crashed, and a node of 0.3.0 was restarted within 5 s. Every shard waited for an operator.

**Cause.** A node of 0.3.0 waits 5 s to stop, and counts on its leaders to take a silent peer out after 1 s. The fix of [clean-stop-beside-slow-node](clean-stop-beside-slow-node.md) dropped that hurry at every feature level.

**Fix.** Leaders hurry as 0.3.0 did until the level of 0.4.

**Cost.** That older bug stays until the upgrade is done.

**Test.** None any more: since 0.5, no node runs beside one of 0.3.
