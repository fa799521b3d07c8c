# idle-gateway-slows-a-run

**Found by** a model-run test with three gateways, in which runs made no payout for 67 s.

**How it showed.** Of two simulated gateways, one held all the money. A run made 433 of its 1,000 payouts in 9 s, and only 86 once 1b56bfd3 had given runs their slow start back.

**Cause.** A run asked each gateway that it might draw on for spare calls, and took the least. Each gateway counted on all that it had offered. At one that got no payouts, that count only faded, by 30 a second.
The slow start's turns were spent in the same way, so gateways whose turns came at different moments granted nothing together.

**Fix.** All gateways are asked first. The calls that are granted are then counted on where such calls have lately gone.

**What is left.** A gateway that has shown no pace still allows each ledger shard only 30 payouts in a step, which is 1,500 a second.

**Tests.** `PayoutGatewayTest.aRunKeepsItsPaceBesideAGatewayThatHasNoMoney` and `GatewayBudgetTest.aRunIsNotStalledByGatewaysThatGetNoneOfItsPayouts`.
