# slow-refunds-lose-their-turns

**Found by** a model-run simulation, during the fix of [healthy-gateway-hides-slow-refunds](healthy-gateway-hides-slow-refunds.md).

**How it shows.** Three nodes with six shards are asked for ten refunds a second, and the gateway takes one. Of about 75 that are accepted, up to 17 end after over 60 s, in 22 seeds of 24. At two a second up to 4 of about 135 do, in 9 seeds. No answer is wrong.

**Cause.** Each node keeps six open however slow the service is, so the average wait is 18 s. The gateway takes whichever call comes next, so some wait over three times that.

**What was tried.** Trying a slow service more often once it seems down cut the late ones at two a second from 52 to 18 in those seeds, and did nothing at one. The nodes would need to send the oldest first, in one order for all of them.

**Fix.** With [one budget](../gateway-budget.md), the open refunds are counted for the whole cluster. The lease also names the oldest that is refused, which then hardly pauses.

**Test.** `RefusedTransfersTest.noRefundLosesEveryTurnAtAVerySlowService`.
