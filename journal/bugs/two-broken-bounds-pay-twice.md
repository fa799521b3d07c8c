# two-broken-bounds-pay-twice

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The search lagged while keys were dropped. A payout's answer was lost, a search found nothing, and the same key was sent again and ran as new. A lagging search did the same to a new key if most clocks jumped ahead during the wait.

**Cause.** A replay trusted any empty search, and the margin of a saved proof rests on the time of day.

**Fix.** **Fixed for an adapter that [closes keys](../closed-keys.md), and partly for others.** With that call, no key that may have run is sent again, and no search is proof. Nodes without a profile [find the call by themselves](default-profile-promises-bounds.md).

For other adapters, both go through [the second witness](new-leader-trusts-lagging-search.md). A refund or payout is replayed only within 10 s of a moment at which the feed lacked it, and only once the search shows the leader's canaries.
So whatever has succeeded is found, however far the search lags and wherever the clocks are, as long as keys last 20 s.

**What has no fix without that call.** Take two gateways that are otherwise healthy. At A, a refund's request is lost. At B it makes an operation that stays pending, the answer is lost, the key is dropped, and the search lags for that reference.
A pending operation has no row, the node never heard its id, and only a capture is listed under its parent. So B answers every read as A does, for as long as its search lags, and a node does the same at both.
At A the payment must end, so at some time T the node sends it again, or fails it. At a B that lags past T, the first makes a second operation, and the second reports a failure for money that moves. The same holds for a new key after a stored 500.

| Considered | Verdict |
| --- | --- |
| Wait longer before a replay | It moves T. For both margins to hold at once, a replay would wait until 30 s after the last copy. One that then meets a stored 500 needs 34 s more, so a gateway that keeps its word would miss the minute |
| Make a harmless operation, and wait until the search shows it | It catches a search that lags evenly, at a gateway that is idle. It doesn't catch B, and it puts operations on the account that nobody asked for. Not built |
| Wait: never repeat a refund or payout that may have run, nor give it a new key | **Built, and taken out.** The test below passes. But one lost request at a gateway that keeps its word then leaves a payment open for good: 2 of 20 seeds of `faults` and 8 cases of `AbsenceTest` never ended |
| Refuse refunds and payouts at such an adapter | The call is optional, so adapters that follow the manual would pay nobody |

The entry understated it: the default profile promised bounds that nobody had stated, so one broken bound was enough for a new key.
Since 0.7 [no empty search gives a refund or payout a new key](../no-new-keys.md), and the attempt above failed only because it forbade repeats too.
What is left is a repeat at a gateway that both drops a key early and hides its operation. That is [an assumption](../fault-model.md).

**Cost.** That of the second witness.

**Test.** `AbsenceTest.aKeyThatMayBeDroppedIsNotReplayedOnALaggingSearch`. `aPendingOperationIsNotMadeAgainWhileTheSearchLagsAndKeysAreDropped` shows the rest, and is expected to fail.
`ClosedKeysTest.aPendingOperationIsNotMadeAgain` is the same story with the call, and the suite `closing-broken-bounds` requires that money moves once under every breach.
