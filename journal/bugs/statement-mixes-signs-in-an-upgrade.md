# statement-mixes-signs-in-an-upgrade

**Found by** a model-run test of upgrades.

**How it showed.** During an upgrade from 0.4, one CSV statement could have unsigned pages from old nodes and signed ones from new nodes.

**Cause.** The new form didn't wait for its feature level.

**Fix.** It does now.

**Cost.** A statement that is paged just as the level rises still has both forms.

**Test.** Since 0.7 [such nodes are no peers](../upgrade-floor.md), so the fix is gone: `PeerNetworkTest.aPeerBelowTheFloorGetsNoProof`.
