# power-cut-beside-bad-link-stops-shards

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** Two of three nodes couldn't reach each other, and all three crashed under load. Some shards stayed down until the link was mended. Nothing was lost. Under 0.3.0 all of them stayed down.

**Cause.** The two need each other's reports to start. The third passed those on only once it had caught up, which takes a leader if its log is behind.

**What failed.** Passing them on at once ends the wait, and is unsafe. A node whose disk is from before a drill's copy was made agrees with both the real folder and the drill's. With that change it joined the two, and a leader was elected.

**Fix.** Both have already shown the third their recent lineages, in order to talk to it. One that is behind now compares those with each other, and passes reports on if, for every shard that both showed, they overlap and don't conflict (`LineageCheck.vouchesFor`).

**Cost.** A node keeps the few samples that each peer showed it. The shard still waits for the link if one of the two is so many elections behind the other, about three, that their samples don't overlap.

**Test.** `WaitingPeerTest.allStartBesideABadLinkThoughTheNodeBetweenIsBehind`. `aNodeThatIsBehindJoinsNoDrillsFolderToTheRealOne` fails if reports are passed on without the comparison.
