# queued-refunds-outrun-the-slow-start

**Found by** a model-run test of [the slow start](burst-of-refunds-outruns-the-first-36.md).

**How it showed.** An adapter let refunds wait for its limit of one a second. Clients repeated each 429, all 200 were accepted, and 134 were open after a minute.

**Cause.** A call whose copy got 409 no longer held its place. And a node whose turn hadn't come for 2 s took the lane to be out, which frees the old calls' places too.

**Fix.** A refund or payout that is still running holds its place for its first minute. A lane takes nothing only after 15 s without a settled call.

**It is still open** for the test that found it, where 54 of 121 were then late. By reading, two causes are left. That adapter shows each queued refund as `pending`, which frees its place like one that is with a bank.
And a node whose first turn takes over 2 s gets a second window. Counting young pending refunds wasn't tried.

**Cost.** More refunds and payouts get 429 while many of them run for long.

**Test.** `StuckPaymentsTest.andAtAnAdapterThatSaysTheyAreStillRunningUntilTheirTurn`. `evenIfItTakesTwoRequestsASecondInAll`, which is expected to fail, has another such gateway.
