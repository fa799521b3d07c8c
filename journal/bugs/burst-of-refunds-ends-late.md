# burst-of-refunds-ends-late

**Fixed once the gateway has a declared rate, or has taken a refund among its refusals.** **Found by** a model-run simulation, which followed a lead from [limited-refunds-wait-minutes](limited-refunds-wait-minutes.md).

**How it showed.** A gateway took one refund a second, and 20 a second were asked for. In 6 seeds of 12, up to 75 ended over a minute after they were accepted. At a node without checkouts, some were late in most seeds even at three a second.

**Cause.** A service counted as slow only once it took a call that it had refused, and new calls can win every turn for seconds. A node without checkouts never counted it as slow, and accepted 225 more whenever it lifted its limit for a trial.

**Fix.** Taking a new call among many refusals makes it slow for 5 s, in which the refused ones get their turn. A service also counts as slow under a rate limit.

**Cost.** After an overload in which most refunds or payouts were refused, a node may allow only six open ones for up to 30 s.

**What is left without a declared rate.** A node accepts 225 refunds from a gateway that has shown no limit. If they come in one burst, no answer is back yet, and at one a second 140 of 200 end late. A smaller window would refuse such a burst at every healthy gateway, so that wasn't done.
A node without checkouts also still had 21 to 50 late at one a second, where it had 61 to 141.

**With a declared `refund_rate` or `rate`,** the [budget](../gateway-budget.md) accepts only what can end in time, from the first refund on.

**Tests.** In `StuckPaymentsTest`: `theirLimitShowsThoughNewRefundsTakeEachTurnAtFirst` and `theirLimitShowsAtANodeWithoutCheckouts`. With a declared rate, `refundsThatComeBeforeTheirDeclaredLimitShowsEndInTime`. Without one, `refundsThatComeBeforeTheirLimitShowsEndInTime` is expected to fail.
