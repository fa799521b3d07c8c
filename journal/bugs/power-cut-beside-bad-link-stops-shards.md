# power-cut-beside-bad-link-stops-shards

**Found by** a model-run test of the fixes to the cluster.

**How it shows.** Two of three nodes can't reach each other, and all three crash under load. Some shards stay down until the link is mended. Nothing is lost. Under 0.3.0 all of them stay down.

**Cause.** The two need each other's reports to start. The third passes those on only once it has caught up, which takes a leader if its log is behind.

**It is open,** and no fix was built. Passing them on sooner would end the wait, but having caught up is what keeps a node from joining a folder of another history to this one.

**Test.** `WaitingPeerTest.allStartBesideABadLinkThoughTheNodeBetweenIsBehind` is expected to fail.
