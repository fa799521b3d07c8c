# one-limited-gateway-slows-all

**Found by** a model's reading of the code, and then shown by a unit test. It hasn't been run on real processes.

**How it shows.** Of two gateways, one takes ten captures a second and answers 429 to the rest. Checkouts for the other get 429 too. No answer is wrong.

**Cause.** A node had one rate limit and one queue for all gateways. One that is [down](refused-payouts-stop-checkouts.md) is kept out of them, but one that still takes calls isn't.

**Fix.** Each gateway has [a limit and a queue of its own](../gateway-failover.md#health). Treating such a gateway as a service in trouble would have left its own checkouts with no limit, and late.

**Test.** `GatewaySchedulerTest.oneGatewayAtItsRateLimitStopsOnlyItsOwnCheckouts` failed before it.
