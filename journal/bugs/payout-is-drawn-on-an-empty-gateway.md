# payout-is-drawn-on-an-empty-gateway

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** With two gateways, one order of CHF 159.90 was captured at the first and paid out by the second, which then held -15990. A real provider would decline.

**Cause.** A checkout's gateway was a hash of its id, and a payout's a hash of its seller.

**Fix.** The commit that reserves a payout chooses a gateway that has the money, and saves it. [The decision](../payout-gateway.md) has the rule, and what it meant for restores and reconciliation.

**Cost.** With several gateways, a client's payout first reads the other ledger shards.

**The first fix was too narrow.** A payout that no one gateway covered overdrew the richest, which isn't rare at the end of a run that pays everyone. In a model-run test with 300 sales and 150 sellers, one gateway ended at -1043 and the other at 3193.
No choice among whole payouts can avoid that: a seller with 1000 at each of two gateways can't be paid 2000 by either. So a run divides such a balance, and a request for it is refused.

**Test.** The suite `two-gateways`, `PayoutGatewayTest` and `GatewayChoiceTest`. Planted: `payout-goes-by-hash`, `run-never-divides` and `payout-takes-anothers-money`.
