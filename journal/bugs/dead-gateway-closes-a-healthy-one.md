# dead-gateway-closes-a-healthy-one

**Found by** a model's reading of `GatewayBacklog.isTooLongForOutage`, and then shown in a test.

**How it showed.** One of two gateways was down, with 1,000 overdue calls. The other had lost 20 calls, as a busy one may. New checkouts for the healthy one got 429.

**Cause.** Over 16 overdue calls count as an outage of that gateway. Its backlog was then taken to be the overdue calls of all gateways.

**Fix.** Each gateway answers for its own. The pace that they are judged by is still that of all, so the gateways that have overdue calls share it equally. Otherwise an outage of all would allow a backlog for each.

**Cost.** While a healthy gateway has over 16 overdue calls, a dead one is refused new work at half its usual backlog.

*Since then each gateway has got [a backlog of its own](../gateway-failover.md#health), which replaces that sharing.

**Test.** `GatewaySchedulerTest.oneGatewayThatIsDownStopsOnlyItsOwnCheckouts`.
