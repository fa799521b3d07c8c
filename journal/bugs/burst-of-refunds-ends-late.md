# burst-of-refunds-ends-late

**Found by** a model-run simulation, which followed a lead from [limited-refunds-wait-minutes](limited-refunds-wait-minutes.md).

**How it showed.** A gateway took one refund a second, and 20 a second were asked for. In 6 seeds of 12, up to 75 ended over a minute after they were accepted. At a node without checkouts, some were late in most seeds even at three a second.

**Cause.** A service counted as slow only once it took a call that it had refused, and new calls can win every turn for seconds. A node without checkouts never counted it as slow, and accepted 225 more whenever it lifted its limit for a trial.

**Fix.** Taking a new call among many refusals makes it slow for 5 s, in which the refused ones get their turn. A service also counts as slow under a rate limit.

**Cost.** After an overload in which most refunds or payouts were refused, a node may allow only six open ones for up to 30 s.

**A burst before any answer.** A node accepted 225 refunds from a gateway that had shown no limit, and at one a second 140 of 200 ended late. Now the cluster opens 33 calls of a kind until that kind has shown a pace, and
each success makes room for about seven more. That holds for payouts, cancels and captures too. The small window alone took 13 of 200 refunds at a healthy gateway. So the asked node keeps the unsaved request for up to 2.5 s, and asks again: all 200 are then taken.

The 33 have since [become 21](../fair-lanes.md). How places are counted has [a history of its own](burst-of-refunds-outruns-the-first-36.md).
The cost is refusals where hundreds come at once, at a gateway whose answers take over a second. A service that takes fewer than 33 calls in a minute can still make the first ones late: nothing shows that before a call has been accepted.

So did a gateway that took only two or three requests a second in all, and queued the rest: 20 of 32 were late at two a second, and none at five. We blamed the look-ups of calls that had timed out in that queue.
Giving every refund the longest timeout, 20 s in place of 5, was built, and then none of the 32 was late. It wasn't kept, since each lost refund would wait 15 s longer.
The test passed with the very commit that ended [the endless rereading](late-failure-without-callback-is-unseen.md), which had asked for two to five reads a second in the same queue. None was then late in six seeds at two a second, or in two at one. `StuckPaymentsTest.andAtAGatewayThatQueuesThem` shows it.

**With a declared `refund_rate` or `rate`,** the [budget](../gateway-budget.md) accepts only what can end in time, from the first refund on.

**Tests.** In `StuckPaymentsTest`: `theirLimitShowsThoughNewRefundsTakeEachTurnAtFirst` and `theirLimitShowsAtANodeWithoutCheckouts`. With a declared rate, `refundsThatComeBeforeTheirDeclaredLimitShowsEndInTime`. Without one, `refundsThatComeBeforeTheirLimitShowsEndInTime`, and `aBurstOfRefundsIsTakenWholeAtAGatewayWithRoom`.
