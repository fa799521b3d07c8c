# retry-after-hides-slow-refunds

**Found by** a model-run test of the fix of [stuck-refunds-and-strays-keep-refunds-out](stuck-refunds-and-strays-keep-refunds-out.md), which made it worse.

**How it showed.** A gateway takes 30 refunds in each 10 s, and sends `Retry-After`. In three runs 15, 7 and 7 accepted refunds were pending after 60 s. In a simulation with six shards up to 166 were, and up to 69 without the header.

**Cause.** A node compared the refusals and successes of about the last second. The refusals come late in a window, and the successes early in the next, so the service seldom counted as slow.
And a call that is told to wait makes few requests, so it reached its ninth, from which it is hurried, only as its minute ended. Newer calls came back sooner.

**Fix.** `ServicePace` also compares the last 5 s. At a slow service, a call that gets a `Retry-After` to its fourth request or a later one is back within 100 ms of that time. The script then had none late of 187.

**What failed.** Remembering only the refusals that have a `Retry-After` did nothing for windows without one. With one shard the simulation didn't show the bug.

**Cost.** Refunds get 429 sooner: 187 were accepted where up to 282 had been. A burst of refunds that are all stuck looks like a slow service for a few seconds longer.

**What is left.** A node still accepts all that comes [before it has had a refund taken](burst-of-refunds-ends-late.md), and [a refund can lose every turn](slow-refunds-lose-their-turns.md). Of 24 seeds, none had a late refund with the header. Without it 4 had, up to 6 each.

That code has since been replaced by [one budget](../gateway-budget.md) for each gateway.

**Test.** `RefusedTransfersTest.aLimitOnRefundsShowsThoughItComesInWindows`.
