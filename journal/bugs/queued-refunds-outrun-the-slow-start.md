# queued-refunds-outrun-the-slow-start

**Found by** a model-run test of [the slow start](burst-of-refunds-outruns-the-first-36.md).

**How it showed.** An adapter let refunds wait for its limit of one a second. Clients repeated each 429, all 200 were accepted, and 134 were open after a minute.

**Cause.** A call whose copy got 409 no longer held its place. And a node whose turn hadn't come for 2 s took the lane to be out, which frees the old calls' places too.

**Fix.** A refund or payout that is still running holds its place for its first minute. A lane takes nothing only after 15 s without a settled call.

**Cost.** More refunds and payouts get 429 while many of them run for long.

**Test.** `StuckPaymentsTest.andAtAnAdapterThatSaysTheyAreStillRunningUntilTheirTurn`.
