# trial-reads-swamp-a-queueing-gateway

**Found by** a model-run test of the fix of [passed-shoppers-wait-minutes](passed-shoppers-wait-minutes.md), which caused it.

**How it showed.** An adapter took 50 requests a second, and queued the rest. The trial's reads built a queue of 40 s, and 83 of 156 plain checkouts missed the minute.

**Cause.** Only refusals ended the trial, and this gateway gave none.

**Fix.** The trial pauses while its open reads are on average 100 ms older than its quickest took. Twelve leaders still kept a queue that way, and a checkout took 14 s. So each then rests for fifty times the excess.

**Cost.** Such a gateway, or one that loses reads, shows the trial no limit. Only a declared rate bounds its crowd.

**Test.** `ShopperDeadlinesTest.aTrialAddsNothingToTheQueueOfAGatewayThatNeverRefuses`.
