# passed-shoppers-wait-minutes

**Fixed, unless the gateway's rate falls while the shoppers wait.** **Found by** a model-run test of the sagas.

**How it showed.** At a gateway of 200 calls a second, a sale's shoppers were all challenged and passed 40 s later. Their captures then took minutes.

**Cause.** A waiting shopper has no open call, so admission spent the whole rate on authorizations.

**Fix.** Each leader counts its waiting shoppers in the node's `Crowd`. An order that allows a challenge is refused while their calls would take over 30 s at the known rate, or half its `timeout_s`. Other orders aren't refused for them. The first version refused every new shopper, and `waiting-crowd` failed: a crowd that had walked away shut 3-D Secure for an hour. So new shoppers keep 5% of the rate.

The script that first showed it still had 37 of 2,468 late, at up to 67 s. A refused capture went to the end of a queue half a minute long, so it now goes to the front.

In another run one node never met enough refusals for a limit, since the other two had closed first, and 3,283 checkouts timed out. So `RefusalBursts` takes any sudden burst for a hint of the rate.

A new leader counted the shoppers that it inherited only from their next read, up to 30 s later, and meanwhile took a second crowd. The test met that in 2 seeds of 8, whenever the shard went back to its preferred leader during the sale: 1,244 or 1,412 shoppers were taken, where 675 fit.
The size of the shard's index of challenges now stands in for them until they are met. With the leader killed during the sale, 8 seeds took 1,154 to 1,622 shoppers without this, and 802 to 1,140 with it. What is over 675 comes before the new leader
has met the limit. One seed without a crash took only 309; we didn't find out why.

**Cost.** After a burst of refusals that was no limit, a shop with many waiting shoppers gets 429 for most orders that allow a challenge, for about half a minute. At the limit, shoppers who walk away hold their places until they expire. For 35 s a new leader also counts some shoppers who had just passed.

**A crowd that gathers below the limit.** A gateway that has refused nothing has shown no limit. With shoppers who came at a fifth of its rate, 657 of 1,200 were late. Counting only on the pace that it has shown would refuse shoppers at every idle gateway.
So `PaceTrial` makes it show more: while a crowd grows, its challenges are read at one and a half times the pace that their captures will need. Refusals of those reads bound the crowd.

| Step | Late at 20 calls a second | At 100, with 10 legs |
| --- | --- | --- |
| Before | 137 of 300 | 657 of 1,200 |
| Trial reads alone. They only got a limit of their own | 57 of 225 | 650 of 1,200 |
| That limit bounds the crowd | 57 of 225 | 0 |
| The trial goes on after a burst of refusals, whose hint is never under 50 | 3 of 123 | 0 |
| It runs ahead of the crowd by half | 0 | 0 |

Short trials at each doubling would cost fewer reads, but the nodes' trials wouldn't coincide, and the limit is on their sum. The cost is up to one read a second for every 20 calls that a growing crowd will need, unless the node has lately
settled as many. A gateway that limits only reads now bounds the crowd too. A declared rate ends both. A gateway that queues in place of refusing [shows its limit by delay](trial-reads-swamp-a-queueing-gateway.md).

**No fix exists for a rate that falls.** 1,000 unreported passes need a read and a capture each, and the gateway then takes 20 calls a second: 100 s. Voids would need as many calls. Until that moment it has answered just as an unlimited one would,
and any rate may fall to nothing, so only refusing every shopper would do.

A planned hand-over could leave a pass unreported too. `aRefusedCaptureDoesNotWaitBehindTheNextCrowd` met that in 2 seeds of 10, the two in which the shard went back to its preferred leader during the passes. One or two shoppers
who passed at that moment were still waiting a minute later. The old leader answered such a callback and never committed it. With the leaders in place the test passed 20 seeds, and with refused captures
at the end of the queue it had 263 to 307 late. The lost callback was [a bug of its own](hand-over-loses-answered-callback.md), and since its fix the test meets hand-overs again.

**With a declared `rate`,** the [budget](../gateway-budget.md) bounds the crowd from the first shopper on. Its owner also watches for bursts in place of `RefusalBursts`, so one node's refusals count for all.

**Tests.** `GatewayBudgetTest.aBurstOfRefusalsThatBringsNoLimitBoundsTheCrowdAndSteadyStraysDoNot`, `ShopperDeadlinesTest.onlyAsManyShoppersAreTakenAsCanAllPassAtOnce`, `aRefusedCaptureDoesNotWaitBehindTheNextCrowd`, and `aCrowdFromBeforeADeclaredLimitShowedEndsInTime`. Without a declared rate, `aCrowdThatGathersBelowTheLimitEndsInTime`. `aCrowdFromBeforeTheLimitShowedEndsInTime`, in which the rate falls, is expected to fail.
