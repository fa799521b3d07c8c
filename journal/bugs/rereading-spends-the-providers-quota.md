# rereading-spends-the-providers-quota

**Found by** a model-run test of a fix, on real processes.

**How it showed.** A provider allowed 600 requests a minute. [Reading operations again](late-failure-without-callback-is-unseen.md) took 540, and checkouts got 429.

**Cause.** It sped up to 50 a second until it was refused, which comes too late where a limit is counted by the minute.

**Fix.** Without a declared rate it stays at 5 a second. A provider with less than that to spare needs its rate declared.

**Cost.** A pass takes ten times as long.

**Test.** `RereadingTest.aLongReadingKeepsItsPaceAndTheNextLeaderGoesOnWithIt`.
