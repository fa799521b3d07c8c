# strays-let-half-down-payouts-stop-checkouts

**Found by** a model-run test of [an earlier fix](half-down-service-stops-checkouts.md).

**How it showed.** The gateway refused 70% of payouts, and 2% of other calls. During a run, about 200 of 600 checkouts were accepted in a minute.

**Cause.** Two strays close together passed for a full gateway for a minute. So the payouts' refusals lowered the node's one limit.

**Fix.** The limit is the test: at a full gateway it ends the payouts' refusals. If it holds checkouts up or falls very low, and the service is still refused four times as often as they are, the node lifts it. While that service goes on refusing, only more refusals of checkouts than chance explains count. The script then had 600 of 600 accepted.

**What failed.** Allowing for chance from the start, with several sample sizes. A run at a full gateway also has most payouts and few checkouts refused, so the limit came late or never, and `payout-run` had 12 to 25% of its calls refused in some seeds. Lifting only a very low limit lost up to a tenth of the checkouts over 90 s.

**Cost.** Checkouts can wait a second or two for that test, and a few can be refused.

**Test.** `StuckPaymentsTest.straysDoNotLetAHalfDownServiceStopCheckouts`.
