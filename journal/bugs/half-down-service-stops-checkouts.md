# half-down-service-stops-checkouts

**Found by** a model-run simulation, which followed a lead about refused polls and refunds.

**How it showed.** The gateway refused 80% of payouts or of refunds, or took only three of them a second, and answered all else. Of 40 checkouts a second, 0 to 6% were then accepted. With 80% of the polls of pending payouts refused, 61 to 98% were.

**Cause.** A service [counted as down](refused-payouts-stop-checkouts.md) only while it took no call at all. Each call that it took passed its refusals on to the node's one rate limit, which fell to that service's rate, and its retries then took every turn.

**Fix.** A full gateway refuses checkouts too. So while a node's checkouts are being taken and hardly refused, the refusals of a service that refuses over a quarter of its calls are its own, and lower no limit. Its new work is admitted by the pace of its own calls. In the same runs every checkout is accepted.

**What failed.** The first version asked only that checkouts be refused a quarter as often as the service. But calls that come in bursts meet a full gateway far more often than checkouts do, and `payout-run` failed in 5 seeds of 9. So any refusals of checkouts beyond strays now count for a minute. The reads of shoppers are left out, since `waiting-crowd` failed with them: their repeats piled up before the limit came.

**Cost.** A run that overloads the gateway brings the limit later, once checkouts are refused too. In nine seeds of `payout-run`, 4.4% of the calls were refused, against 2.4%. Each node still counted on 30 calls a second, which [made refunds late](limited-refunds-wait-minutes.md).

**Tests.** `StuckPaymentsTest.aServiceThatRefusesMostCallsStopsNoCheckout` and `aLimitOnRefundsAloneSlowsOnlyRefunds`.
