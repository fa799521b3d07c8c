# declined-reversals-stop-timeouts

**Found by** a model-run test of the sagas.

**How it showed.** The gateway kept declining the reversals of 50 checkouts. It was otherwise idle, yet no challenge or hold on that node timed out.

**Cause.** A reversal's next attempt counted as a call that waits for capacity all through its pause. About 30 filled the slow start's window, which voids, refunds and payouts shared.

**Fix.** A repeated void or reversal counts as waiting for something else, and from its ninth attempt it ranks with the polls. Voids, refunds and payouts have a window each. An expired challenge's void [asks for no window](challenges-never-expire-at-gateway-limit.md).

**Cost.** At the gateway's limit, a reversal that has been declined eight times is tried less often.

**Test.** `StuckPaymentsTest.declinedReversalsStopNoTimeoutOrExpiry`.
