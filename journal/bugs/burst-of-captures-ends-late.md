# burst-of-captures-ends-late

**Found by** a model-run test of [the slow start](burst-of-refunds-outruns-the-first-36.md). It is **fixed** down to one capture in two seconds.

**How it showed.** A gateway took any number of authorizations, and two captures a second. The captures of 200 holds were all accepted at once, and 89 ended over a minute later.

**Cause.** Captures counted on the pace of any calls, so the authorizations had lifted their slow start. And a limit on the whole gateway stood in for their own pace, although none is learned below 8 calls a second.

**Fix.** Captures count only on the pace that captures have shown. While that pace is under 8 a second and they are being refused, it bounds them beside the whole gateway's limit.

Each row is one simulated run, in which clients repeat each 429 for 30 s.

| Step | Late at two a second | At one |
| --- | --- | --- |
| Before | 89 of 200 | 142 of 200 |
| Only captures show a pace for captures | 15 of 154 | 53 of 121 |
| Their own pace also counts while the whole limit is at its floor | 15 of 154 | 40 of 114 |
| It counts whenever it is below that floor. Kept | 0 of 74 | 4 of 54 |
| The oldest refused capture hardly pauses, as a refund does. Taken out | 0 of 74 | 3 of 54 |

The third row gained little, because the whole limit doubles as after an outage, and stayed at 16 or 32.

That left a silent gateway only 33 new captures in 2 s, and the suite `inherited-queue` failed. So in an outage, where no capture can show a pace, that of any calls stands in again.
With that, and [the other nodes' word](queued-refunds-outrun-the-slow-start.md) that the lane isn't out, ten seeds had none late at five or two a second. At one a second, two of them had 1 and 6 late. At one in two seconds, all had 7 to 39.

Such a service counted as slow only after about 9 s. The first 33 captures or more were open by then, and refused ones didn't come back in order.

**The second fix.** On [fair lanes](../fair-lanes.md) the first window is 21, and the cluster's oldest goes first. At one in two seconds, none was late in 20 seeds.
A slower service [still makes some late](queued-refunds-outrun-the-slow-start.md).

**Tests.** `InsistentBurstTest.capturesEndInTimeAtAGatewayThatLimitsOnlyThem`.
