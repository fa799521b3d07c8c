# A removed node that was emptied and started at once never joined

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** It said that it was removed, for good. After a later restart its new folder was barred as well.

**Cause.** The directory forgets a removed node once its name falls silent, and the newcomer's heartbeats kept the name alive. The newcomer also took the listing of its predecessor for its own membership, and saved that.

**Fix.** A heartbeat already says whether its folder has ever been a member's. The directory doesn't hear such a newcomer under a removed name that hosts nothing, so the name is forgotten and the newcomer joins as any other.
`Tenure` doesn't count a listing as removed, except in a folder of 0.6.0, which has no other record of its membership.

Admitting the newcomer at once would be quicker. But a late copy of the removed node's own first heartbeat would then [bring it back](removed-nodes-rejoin-by-themselves.md).

**Cost.** The newcomer waits for the three seconds of silence.

**Test.** `EmptiedNodeTest`.
