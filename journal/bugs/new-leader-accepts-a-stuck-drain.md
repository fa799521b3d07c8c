# new-leader-accepts-a-stuck-drain

**Found by** a model's review of `UnfitHostTest`, which had been made to wait until the directory's lead settled. It is **fixed**.

**How it showed.** For a minute after the directory changed leaders, a drain was accepted though a dead node left too few running ones for it to end.

**Cause.** A leader counted each node's silence from its own election, and in its first three seconds checked nothing.

**Fix.** For a node that has sent it no heartbeat, the leader goes by when that node's gossip last came. If none has come since its own start, it refuses. In its first three seconds it answers such a drain with "try again".

**Rejected.** Refusing beside any node that has sent this leader no heartbeat is simpler, but would refuse a drain beside a mere restart.

**Cost.** Just after its own restart, a leader refuses a drain beside a node that is restarting too.

**Test.** `UnfitHostTest.aLeaderThatWasJustElectedRefusesItToo`.
