# two-lost-zones-isolate-survivors

**Found by** a model's reading of the fix of [leader-with-one-link-stays-in-office](leader-with-one-link-stays-in-office.md), and then shown in the simulation with 10, 15 and 40 nodes.

**How it showed.** Two zones of five lost power. Some of the survivors took themselves for cut off, and gave their shards to the others, who had the dead nodes' to lead already.

**Cause.** A node judged by its sample of six peers. That makes one zone of three a minority, but two zones of five can hold four of the six.

**Fix.** A node whose sample is mostly silent also pings up to 30 of the members that have replicas, at equal distances, and is cut off only if most of those are silent too.

**Cost.** Up to 60 more pings a second from such a node. Its keys' lease still goes by the six, so it needs the directory for as long as the zones are down. With five replicas, that survives them.

**Test.** `OneLinkTest.losingTwoZonesOfFiveIsolatesNobody`, and `GossipPeersTest.twoZonesOfFiveAreAMinorityOfEveryWideSample` up to 1,000 nodes.
