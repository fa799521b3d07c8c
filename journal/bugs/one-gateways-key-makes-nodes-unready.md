# one-gateways-key-makes-nodes-unready

**Found by** a model-run test on real processes.

**How it shows.** Of two gateways, one began to refuse the key. Each node that restarted then stayed unready, and the rollout stalled.

**Cause.** Any gateway's fault failed the node's own health check.

**Fix.** The check fails only if every gateway in use has a fault, or two are other accounts. Otherwise that gateway is passed over.

**Test.** `GatewayResourceTest.oneWithAWrongKeyIsPassedOverUntilThatIsMended`.
