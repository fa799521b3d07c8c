# one-gateway-fills-the-room-for-transfers

**Found by** a model's reading of [the design](../memory-for-each-gateway.md), and then shown by a unit test. It wasn't run on real processes.

**How it showed.** Refunds or payouts that stayed pending at one gateway could fill a shard's whole share of memory for them. The other gateways' then got 429.

**Cause.** Only checkouts were counted by their gateway.

**Fix.** Refunds and payouts are too, and each gateway has the same part of their limits. A run that may pay at several gateways still needs the common room.

**Cost.** With two gateways, one can use seven eighths of each share. Nothing changes with one.

**Test.** `MemoryRoomTest.aGatewayThatIsDownLeavesTheOtherAnEighth` and `SagaBytesTest`.
