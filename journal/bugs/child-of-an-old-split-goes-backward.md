# The child of a split that 0.3 began showed a completed checkout as open again

**Found by** reading the code of the upgrade. Nobody had shown it.

**How it showed.** A cluster of 0.3 stops when a parent has given its ids up, and its child hasn't taken them. After the upgrade, a checkout that 0.3 may have shown as `completed` reads `authorized`,
for as long as the child can't reach the ledger.

**Cause.** Release 0.3 showed `completed` one commit before its shard knew. So a shard of 0.3 posts its outbox before its level rises. The child rises while it is still empty, and gets its parent's outbox afterwards.

**Fix.** A child whose handover names no level keeps its callers out until the entries that it shares with its parent are acknowledged. Handovers of 0.4 name none either, and wait that one commit needlessly.

| Option | Why it lost or won |
| --- | --- |
| Refuse to upgrade during a split | The nodes are stopped and replaced by then, so the refusal would come too late |
| A flag that the take-over sets | It changes the image, so it must wait for the new level. The child can take over in the seconds at the floor, before that |
| **The leader reads the handover's level as its stint starts** | Chosen. Nothing is stored, and a call costs one test of a field |

**Test.** The suite `inherited-handover`. Without the fix, 2 of its 3 seeds fail. Its first form only made the ledger slow, and passed without the fix: after a restart of all nodes a shard first compares itself
with the gateway's feed, which took longer than the post. It now keeps the child from the ledger for 20 seconds.
