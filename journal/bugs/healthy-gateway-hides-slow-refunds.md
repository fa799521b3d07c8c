# healthy-gateway-hides-slow-refunds

**Found by** a model-run test of the fixes to admission.

**How it showed.** One of two gateways takes 2 refunds a second. In two runs 109 and 78 accepted refunds were pending after 60 s. With that gateway alone none was.

**Cause.** `GatewayBacklog` kept its rates by priority, not by gateway, so the slow one's window followed the pace of both.
With that mended, one run of two still had 4 late. A node that had lost eight turns in a row took the service for down, and tried twice a second, while the others took nearly every turn.

**Fix.** Each gateway's voids, refunds and payouts have a `ServicePace`, with their own refusals, pace and open calls. A service that seems down but is known to be slow is tried eight times a second. Two runs of the script then had none late.

**Cost.** Such a service gets six more requests a second from each reactor, for up to 30 s after it has really gone down.

That code has since been replaced by [one budget](../gateway-budget.md) for each gateway.

**Tests.** `GatewayBudgetTest.aSlowServiceGetsWorkByItsOwnPace`.
