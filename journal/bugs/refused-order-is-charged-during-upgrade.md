# refused-order-is-charged-during-upgrade

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** During an upgrade, a new node refused an order's metadata as a card number, and the command exited 1. A frozen node of 0.3.0 then woke with the first copy, and charged the order.

**Cause.** [The stricter rule](card-number-is-stored.md) made a 422 depend on the node's release, and clients take a 422 for final.

**Fix.** Until every node runs the newest release, `RulesForNew` refuses with 503, which settles nothing.

**Cost.** During an upgrade a card number or a withdrawn currency gets 503 with the reason, and not 422.

**Test.** Since 0.7 [such nodes are no peers](../upgrade-floor.md), so the fix is gone: `PeerNetworkTest.aPeerBelowTheFloorGetsNoProof`.
