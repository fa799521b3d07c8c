# The directory's hosts record the overview

**Problem.** The console's charts began when it was opened. Someone who is called because a node has died opens it afterwards, and saw nothing of what had happened.

**Decision.** Each node that hosts a replica of the directory gathers the overview every ten seconds, and keeps half an hour of them in memory. They are three or five whatever the cluster's size, lie in different zones, and need no election.

| Also considered | Why not |
| --- | --- |
| Each node keeps its own figures, and they are added up on demand | It costs no messages. But the dead node's share is then missing from the time before its death, so three nodes would show the rate rising by half when one dies |
| Only the directory's leader records | The history dies with that node |
| Commit the overviews to a shard | A shard without a leader is one of the things to be shown |

The node's command starts the recording, so the simulation's suites don't record. That hid a mistake: a node that had waited some seconds for its cluster stopped at its first recording. `OverviewHistoryTest` now covers it. A browser test kills the page's own node, and finds the earlier figures at another.
