# doubt-blocks-mending-the-feed

**Found by** a model-run test of [the refusals after a restart](all-old-disks-deny-sales.md), which caused it. **Fixed.**

**How it showed.** All nodes restarted while a gateway's address was dead. Giving it its new address got 503, like every other request.

**Cause.** The change asks the shards for open work there, and they were waiting for that gateway's feed.

**Fix.** Any past will do for those reads. Retiring the gateway is still refused, since that would end the doubt with no comparison and no pause.

**Cost.** None.

**Test.** `UnusedGatewayTest.itsEntryCanBeMendedWhileTheShardsWaitForAFeed`.
