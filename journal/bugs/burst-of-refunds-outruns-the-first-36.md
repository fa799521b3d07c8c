# burst-of-refunds-outruns-the-first-36

**Found by** a model-run test of the fix of [burst-of-refunds-ends-late](burst-of-refunds-ends-late.md).

**How it showed.** On busy CPUs, 67 to 121 of 200 refunds were accepted for a gateway that takes one a second.

**Cause.** A refund held its place for 100 ms before its commit, and 200 ms after. Both faded before the first refusal was counted, and the waiting requests took the room.

**What failed.** Longer fades. At 500 and 1,500 ms it still took 123: the first limit that is learned counts on 50 calls a second, and it lifted the window. Now only a declared rate does. One busy run then took 63, so the window became 33.
But 500 ms had payouts beyond a balance, which open no call, refused after a failover, and it went back to 200. The bug was then back: two runs on busy CPUs took 53 and 58, and ended after 62 and 67 s. No time is right for both, since a fade guesses at what the leader knows.
The window was also a second slow start beside the first, with counts of its own, and both the API and the router sat it out by matching its text.

**Fix.** There is one slow start, and its counts are exact.

- A command holds its place until it has committed (`HeldRoom`), and its open calls from then on.
- A call over 2 s old gives its place up only if its lane has a learned limit or takes nothing, since other rules bound those. Without that exception, stuck refunds kept others out and an outage took only a third of its backlog.
- The leader answers `NotYet`, and the router alone asks again, for 2.5 s. The wait was a second, with four tries, and a cold gateway's first answers outlasted it: 56 of 100 full refunds were once refused.

"Takes nothing" first meant "answers nothing". A new leader's look-ups are answered even in an outage of refunds, so it now means that no call settles.

**Cost.** A refusal can take 2.5 s. Until an upgrade has ended it comes at once, with no wait. A gateway that takes over 2 s to refuse gets a second window.

**Tests.** `GatewayBudgetTest.theFirstLimitThatIsLearnedLiftsNoWindow`. In `StuckPaymentsTest`: `alsoIfItsAnswersAreSlow`, `andAtAGatewayThatQueuesThem` and `requestsThatOpenNoCallHoldNoRoom` fail with the fades. The two with slow commits and slow refusals passed with them too.
