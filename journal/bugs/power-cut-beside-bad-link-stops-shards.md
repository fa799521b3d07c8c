# power-cut-beside-bad-link-stops-shards

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** Two of three nodes couldn't reach each other, and all three crashed under load. Some shards stayed down until the link was mended. Nothing was lost. Under 0.3.0 all of them stayed down.

**Cause.** The two need each other's reports to start. The third passed those on only once it had caught up, which takes a leader if its log is behind.

**What failed.** Passing them on at once ends the wait, and is unsafe. A node whose disk is from before a drill's copy was made agrees with both the real folder and the drill's. With that change it joined the two, and a leader was elected.

**Fix.** Both have already shown the third their recent lineages, in order to talk to it. One that is behind now compares those with each other, and passes reports on if, for every shard that both showed, they overlap and don't conflict (`LineageCheck.vouchesFor`).

The recent samples don't overlap if one of the two is about three elections behind. So a node that has waited for 3 s shows all of its own, which reach back about 500 elections.

**Cost.** A node keeps the samples that each peer showed it. One that waits sends up to 12 kB for each shard to each peer, every 3 s.

**Test.** `WaitingPeerTest.allStartBesideABadLinkThoughTheNodeBetweenIsBehind` and `andThoughOneOfTheTwoIsManyElectionsBehind`. `aNodeThatIsBehindJoinsNoDrillsFolderToTheRealOne` fails if reports are passed on without the comparison.
