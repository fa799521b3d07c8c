# trial-reads-swamp-a-queueing-gateway

**Found by** a model-run test of the fix of [passed-shoppers-wait-minutes](passed-shoppers-wait-minutes.md), which caused it.

**How it showed.** An adapter took 50 requests a second, and queued the rest. The trial's reads built a queue of 40 s, and 83 of 156 plain checkouts missed the minute.

**Cause.** Only refusals ended the trial, and this gateway gave none.

**The first fix** had each leader rest while its open reads were on average 100 ms older than its quickest. That spared the gateway, but the trial then showed no limit, and the crowd's captures were late.
Nor could that signal bound a crowd, since any gateway with uneven or lost answers gives it.

**Fix.** A queue delays every answer, and chance only some. So `CrowdTrial`, which a node's leaders share, takes eight late answers in a row for a queue. Late is twice the mean of the trial's first 16, and 250 ms more.
The crowd then keeps its size, which needs two thirds of the pace that was tried. After 30 s the trial runs again, and the bound ends if that passes. The trial's open reads are limited, so it adds about a second to the queue.
Eight lost reads in a row only make it rest.

**Cost.** A gateway that suddenly gets over twice as slow, while a crowd grows, passes for one that queues. For 40 s, most orders that would enlarge the crowd then get 429.

**Tests.** In `ShopperDeadlinesTest`: `aTrialAddsNothingToTheQueueOfAGatewayThatNeverRefuses`, `alsoAtAGatewayThatQueuesWithoutRefusing` and `unevenAnswersPassForNoQueue`.
