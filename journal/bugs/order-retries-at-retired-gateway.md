# order-retries-at-retired-gateway

**Found by** a model-run test of 0.5.0.

**How it showed.** An order whose only gateway was retired got 503, so clients repeated it until their deadline, and then called it unknown.

**Cause.** `OrderPlacement` had one refusal for a gateway that is unhealthy, draining or retired.

**Fix.** If all of its gateways are retired, a new order gets 409 `gateway_retired`, as a refund or a payout does. That refusal is given only [on confirmed settings](cut-off-node-rejects-saved-payment.md). A saved order's repeat gets through.

**Cost.** Such a 409 takes up to half a second.

**Test.** `TrueRefusalsTest.anOrderIsNotToldToRetryAtARetiredGateway`.
