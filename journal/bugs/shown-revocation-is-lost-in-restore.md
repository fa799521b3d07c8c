# shown-revocation-is-lost-in-restore

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** In a store's outage a revocation and a pause got 504, but read as done. A take-over undid both.

**Cause.** Settings spread by gossip before they are archived, and each node answered reads from its own.

**Fix.** They still act at once. Each node follows the newest stored placement, and reads of keys, intake, webhooks,
gateways and the recovery wait up to 2 s for it, and then get 503. The overview shows the stored pauses. Asking the
directory instead would have failed those reads with it. It costs each node a listing and a read for each change. Of the
same kind, an order now gets 503 for an added gateway that the store has yet to record.

**Test.** `TroubledStoreTest.aSettingActsAtOnceButIsShownOnlyOnceItIsStored` and
`noOrderGoesToAGatewayThatTheStoreLacks`.
