# refused-payouts-stop-checkouts

**Found by** a model-run test of the sagas.

**How it showed.** The adapter answered every payout with 503 and all else at once. A payout run then kept 90% of checkouts out.

**Cause.** Every refusal lowered the node's one rate limit, to its floor. Refunds, or one gateway of several, could do the same. Unanswered payouts also closed refunds, cancels and expiries, and one silent gateway closed the checkouts of all.

**Fix.** A gateway at its limit takes some calls, and a service that is down takes none. So `RefusingServices` passes a service's refusals on only once it takes a call again, and meanwhile keeps its refused calls out of the queue but for probes. Polls and the reads of shoppers are services too, and last reads that keep failing queue 16 at a time. `GatewayBacklog` closes only the service that is overdue. Pending payouts stop at half of the node's open calls, and leave other work a further quarter.

**What lost.** A rate limit for each service: at a gateway with one limit they would compete like nodes, without the order of ranks, and each would have fewer calls to learn from.

**Cost.** A refusal of a void, refund or payout counts one answer later. Runs and the expiry of holds still pause for all gateways when one has a full backlog of their calls.

That code has since been replaced by [one budget](../gateway-budget.md) for each gateway.

**Tests.** `StuckPaymentsTest.anOutageOfPayoutsStopsNothingElse`, `anOutageOfRefundsStopsNoCheckout` and `refusedReadsStopNoCheckout`, `GatewaySchedulerTest.oneGatewayThatIsDownStopsOnlyItsOwnCheckouts`, `GatewayBudgetTest.norDoTheyStopRefundsCapturesOrVoids`.
