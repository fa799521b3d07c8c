# passed-shoppers-wait-minutes

**Fixed once the gateway has a declared rate, or has shown its limit.** **Found by** a model-run test of the sagas.

**How it showed.** At a gateway of 200 calls a second, a sale's shoppers were all challenged and passed 40 s later. Their captures then took minutes.

**Cause.** A waiting shopper has no open call, so admission spent the whole rate on authorizations.

**Fix.** Each leader counts its waiting shoppers in the node's `Crowd`. An order that allows a challenge is refused while their calls would take over 30 s at the known rate, or half its `timeout_s`. Other orders aren't refused for them. The first version refused every new shopper, and `waiting-crowd` failed: a crowd that had walked away shut 3-D Secure for an hour. So new shoppers keep 5% of the rate.

The script that first showed it still had 37 of 2,468 late, at up to 67 s. A refused capture went to the end of a queue half a minute long, so it now goes to the front.

In another run one node never met enough refusals for a limit, since the other two had closed first, and 3,283 checkouts timed out. So `RefusalBursts` takes any sudden burst for a hint of the rate.

A new leader counted the shoppers that it inherited only from their next read, up to 30 s later, and meanwhile took a second crowd. The test met that in 2 seeds of 8, whenever the shard went back to its preferred leader during the sale: 1,244 or 1,412 shoppers were taken, where 675 fit.
The size of the shard's index of challenges now stands in for them until they are met. With the leader killed during the sale, 8 seeds took 1,154 to 1,622 shoppers without this, and 802 to 1,140 with it. What is over 675 comes before the new leader
has met the limit. One seed without a crash took only 309; we didn't find out why.

**Cost.** After a burst of refusals that was no limit, a shop with many waiting shoppers gets 429 for most orders that allow a challenge, for about half a minute. At the limit, shoppers who walk away hold their places until they expire. For 35 s a new leader also counts some shoppers who had just passed.

**What is left without a declared rate.** A gateway that has refused a node nothing has shown it no limit. Shoppers who were accepted until then may be too many for it. Counting only on the pace that it has shown would refuse shoppers at every idle gateway, so that wasn't done.
Once they are accepted, no order of calls can help. For example, 1,000 unreported passes need a read and a capture each, and the gateway then takes 20 calls a second: 100 s. Until that moment it has answered just as an unlimited one would.

A planned hand-over could leave a pass unreported too. `aRefusedCaptureDoesNotWaitBehindTheNextCrowd` met that in 2 seeds of 10, the two in which the shard went back to its preferred leader during the passes. One or two shoppers
who passed at that moment were still waiting a minute later. The old leader answered such a callback and never committed it. With the leaders in place the test passed 20 seeds, and with refused captures
at the end of the queue it had 263 to 307 late. The lost callback was [a bug of its own](hand-over-loses-answered-callback.md), and since its fix the test meets hand-overs again.

**With a declared `rate`,** the [budget](../gateway-budget.md) bounds the crowd from the first shopper on. Its owner also watches for bursts in place of `RefusalBursts`, so one node's refusals count for all.

**Tests.** `GatewayBudgetTest.aBurstOfRefusalsThatBringsNoLimitBoundsTheCrowdAndSteadyStraysDoNot`, `ShopperDeadlinesTest.onlyAsManyShoppersAreTakenAsCanAllPassAtOnce`, `aRefusedCaptureDoesNotWaitBehindTheNextCrowd`, and `aCrowdFromBeforeADeclaredLimitShowedEndsInTime`. Without a declared rate, `aCrowdFromBeforeTheLimitShowedEndsInTime` is expected to fail.
