# restored-nodes-disagree-on-settings

**Found by** a model-run test on real processes.

**How it showed.** A resent payout named a lost gateway, but `needs_gateways` stayed false, and the seller was paid twice. In another run `archive enable` got 504 at all nodes but one.

**Cause.** A restore stored empty values that were meant to remove settings. Gossip dropped them and the directory kept them, so a revision from a node that had learned by gossip never matched.

**Fix.** `Refounding` drops them. For folders that 0.5 restored, an empty value counts as none from the level of 0.6.

**Test.** `LaterGatewayTest.theRestoredNodesHaveNoEmptySettingThatGossipWouldDrop`.
