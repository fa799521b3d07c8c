# healthy-gateway-hides-slow-refunds

**Found by** a model-run test of the fixes to admission. It is **open**: no fix has been tried, and it has no test.

**How it shows.** One of two gateways takes 2 refunds a second. In two runs 109 and 78 accepted refunds were pending after 60 s. With that gateway alone none was.

**Cause,** from reading. `GatewayBacklog` keeps its rates by priority, not by gateway, so the slow one's window follows the pace of both.
