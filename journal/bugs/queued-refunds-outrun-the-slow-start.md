# queued-refunds-outrun-the-slow-start

**Found by** a model-run test of [the slow start](burst-of-refunds-outruns-the-first-36.md).

**How it showed.** An adapter let refunds wait for its limit of one a second. Clients repeated each 429, all 200 were accepted, and 134 were open after a minute.

**Cause.** A call whose copy got 409 no longer held its place. And a node whose turn hadn't come for 2 s took the lane to be out, which frees the old calls' places too.

**The first fix.** A refund or payout that is still running holds its place for its first minute. A lane takes nothing only after 15 s without a settled call.

That left 54 of 121 late, for three reasons. The adapter shows each queued refund as `pending`, which freed its place like one that is with a bank. A place was also free from a call's timeout until its 409.
And a node whose first turn took over 2 s got a second window.

**Fix.** Once the gateway has said that a refund or payout is still running, it holds its place for its first minute, whatever look-ups show, until it or a later call has been answered. Its first timeout frees nothing, since only the next request tells a queue from an outage.
And a lane that has such a call isn't out, so no further window opens. Nor is one that serves other nodes. A node that has had no turn asks the budget's owner for that.

| Step, in one simulated run at one refund a second | Late |
| --- | --- |
| Before | 91 of 146 |
| Places are kept, and a 409 opens no window | 45 of 101 |
| Nor does another node's turn | 0 of 72 |

We first opened no further window unless the lane was refusing calls. But a gateway that had gone silent then got only 33 calls for each timeout, so most of an outage's backlog was refused.

One seed of ten still had 4 of 82 late at one a second. On [fair lanes](../fair-lanes.md) the first window is 21, and none was late in six seeds at one in two seconds.

**What is left.** A slower queue can't end even the first 21 in time, and nothing shows it before they are accepted. Any first window has such a pace.

Counting every young pending refund wasn't built. A gateway whose refunds all stay pending for hours would then get 33 a minute.

**Cost.** More refunds and payouts get 429 while many of them run for long.

**Tests.** `InsistentBurstTest.refundsEndInTimeAtAnAdapterThatQueuesThemAndShowsThemAsPending`, and `StuckPaymentsTest.andAtAnAdapterThatSaysTheyAreStillRunningUntilTheirTurn`. `InsistentBurstTest.evenIfItTakesOneRefundInFiveSeconds` is expected to fail.
