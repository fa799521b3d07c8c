# proxy-timeout-slows-retries-for-good

**Found by** a model-run test of the fix of [receiver-behind-proxy-never-catches-up](receiver-behind-proxy-never-catches-up.md), which caused it.

**How it shows.** In an outage a proxy answers 504 after 2 s. The receiver comes back, and answers in 1.2 to 1.5 s. It then needs 80 to 100 s to catch up, where it needed under 20.

**Cause.** `DeliveryWindow` keeps the 504's time as the timeout, and no success resets it, so every answer counts as slow. That fix stays, since before it a slow receiver never caught up.

**First fix.** An answer that takes clearly longer than the proxy waited puts the node's own timeout back. That costs nothing.

**That left** a receiver whose answers take from half to five quarters of that wait. From outside it looks like one with a queue that is about to outlast the proxy.

**What we tried.** Counting as slow only what is nearer to the timeout than to the quickest answer since the outage. That mended this case. But a receiver with a queue also answers
slowly after a run of 504s, so the window grew again: behind a proxy of 5 s it took 1,615 of 4,600 events in time, and 2,449 when each 504 also halved the window. Both changes were undone.

A third attempt raised that threshold only after eight slow answers in a row to retries that went one at a time, since those can't be slow from the shard's own queue. In three simulated seeds the flat receiver caught up in 35 to 41 s, where it needed 92 to 98.
But the other shards' retries keep a queue too. Behind a proxy of 3 s, a receiver with a queue handled about 2,440 requests in vain, where it handled 2,100, and 2,120 against 2,010 behind one of 5 s. That harms a receiver which is already overloaded, so it was undone too.

**Fix.** What tells the two apart is how the timeouts began. A queue's answers grow slow first, and an outage begins at once. After an outage and eight slow answers, one counts as slow only if it also takes five quarters of the quickest slow one since.
We first went by the quickest of all, and a model-run test showed that one prompt answer in ten turned the fix off.
Without that look at the beginning, a receiver with a queue behind a proxy of 5 s took 3,681 of 4,600 events in time. With it, it takes all.

**Cost.** None that we measured.

**Tests.** `SlowReceiverTest.oneThatTakesLongerThanItsProxyWaitedInAnOutageCatchesUp`, `soDoesOneThatTakesNearlyAsLong` and `evenIfItAnswersSomeAtOnce`.
