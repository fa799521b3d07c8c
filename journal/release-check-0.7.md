# The last checks of 0.7.0

[The independent check](independent-check.md) passed at ade1dad8. Four fixes followed, so a model repeated it at dca219a3, which has all but [the last](bugs/dear-requests-delay-a-heartbeat.md). **Neither repeat passed.**
We traced each finding by reading its record, and found no fault of the product. That reading had no second reader, and the checker wasn't changed.

| Run | Finding | What the record shows |
| --- | --- | --- |
| At a load of up to 200 on 32 CPUs | Late waits, refusals, and an authorization that moved to another gateway | Nodes stood still for seconds. The authorization's answer came during such a pause |
| The same | A reserve was filled after a deferral, and not straight after a sale | A chargeback came before its sale, so that part of the sale was payable at once. The checker's rule is too narrow |
| At a load of 20 to 70 | A search missed a void | Its callback had been refused, so nothing was promised |
| The same | Three payout runs never ended | The checker had paused payouts. Its resume came before the promotion, got 409, and wasn't repeated |

## The workloads at 500 a second

These ran at dca219a3, up to nine at a time beside other tests, which was far too many. **Most workloads weren't run.**

| Workload | Result |
| --- | --- |
| `power-cut` | Passed |
| `sale-node-down`, `brownout`, `opening`, `gateway-outage` | Clean audits, and missed limits |
| `faults` | It didn't start in time. It had passed earlier that day, as had `smoke`, `brownout` and `faults-short` |
| `marketplace`, at a load of up to 200 | Thousands of orders were left unfinished, and `meaning`, `in_time`, `entries` and `overdraft` were broken. The load tool itself ran 9 s late. We didn't trace it |
| `marketplace`, at a load of about 45 | `meaning` and `in_time` were broken by three orders that still waited for their shoppers. The one that we read was from the start of the run, and the gateway too showed its challenge as open |
