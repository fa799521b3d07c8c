# stuck-refunds-and-strays-keep-refunds-out

**Found by** a model-run test of the fixes to admission.

**How it showed.** 45 refunds got 503 for good, and one in ten of the others got a stray 503. Two thirds of new refunds then got 429. No money moved wrongly.

**Cause.** There were two. Since the fix of [limited-refunds-wait-minutes](limited-refunds-wait-minutes.md), one stray refusal that was then taken made the service count as slow. That allows six open calls on a node, and the stuck ones filled those.
And at a node without checkouts, the stuck calls' refusals brought a rate limit, whose turns they then took. We had seen only the first, and the test still failed once that was fixed.

**Fix.** A service is slow only if it refuses 1.5 requests for each call that it takes. A call's first refusal counts at once and the rest only once it is taken, so a stuck one counts once.
From its fifth request on, a call's refusals lower no limit while the service takes new calls.

That left a burst of calls that are all stuck looking like a slow service, which kept others out for 30 s if a stray came in the same seconds.
On [fair lanes](../fair-lanes.md) nothing is judged slow. The stuck calls give up their places once the lane has served nothing for 6 s.

**Cost.** Other refunds can get 429 in those seconds.

**Test.** `StuckPaymentsTest.refundsThatAreAlwaysRefusedKeepNoOthersOutAmongStrays` and `aBurstOfThemKeepsAFlowOfOthersOutOnlyUntilTheLaneStandsStill`.
