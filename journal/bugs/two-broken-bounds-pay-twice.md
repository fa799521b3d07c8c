# two-broken-bounds-pay-twice

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The search lagged while keys were dropped. A payout's answer was lost, a search found nothing, and the same key was sent again and ran as new. A lagging search did the same to a new key if most clocks jumped ahead during the wait.

**Cause.** A replay trusted any empty search, and the margin of a saved proof rests on the time of day.

**Fix.** **Partly fixed.** Both go through [the second witness](new-leader-trusts-lagging-search.md). A refund or payout is replayed only within 10 s of a moment at which the feed lacked it, and only once the search shows the leader's canaries.
So whatever has succeeded is found, however far the search lags and wherever the clocks are, as long as keys last 20 s.

**What has no fix.** Take an operation that is still pending, or whose row is late, while the search misses it and shows every operation that the node knows. If its key is dropped too, each read that the protocol has gives the same answer as for a request that never arrived.
A node that never sends again in that state never ends a payment whose request was lost, and one that does may make a second operation. The same holds for a new key after a stored 500, if the search lags by more than 30 s.
The second operation shows as a break. A gateway that can do this should be declared with `promises_bounds` false, which rules the new key out.

**Cost.** That of the second witness.

**Test.** `AbsenceTest.aKeyThatMayBeDroppedIsNotReplayedOnALaggingSearch`. `aPendingOperationIsNotMadeAgainWhileTheSearchLagsAndKeysAreDropped` shows the rest, and is expected to fail.
