# queued-payout-overdraws-a-gateway

**Found by** a model-run test of a fix. No release had the bug.

**How it showed.** Payouts that only two gateways together could cover came at once. They were paid instead of refused, and overdrew both.

**Cause.** What was ahead in the queue came off every gateway. All then seemed to lack the amount, in which case the richest is asked.

**Fix.** It comes off only the gateways that weren't chosen, and only if the chosen one has the amount.

**Test.** `GatewayFundsTest.thoseThatNoGatewayCoversAreRefusedThoughTheyComeTogether`.
