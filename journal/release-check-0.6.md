# The release check of 0.6

These runs were on real processes, on one machine of 32 vCPUs. Each names its commit, since later fixes may change its result.

## The brownout at 25,000 a second

The gateway failed 30% of its calls for five minutes. Meanwhile one of three nodes was killed, and another frozen. The nodes had 18 cores and a limit of 20,000 open files.
Nothing else ran, except a build of 20 s during the second run's audit. The code was that of 40d8aa5d.

| Run | Verdict | Completed during the brownout, of those offered | Submit p99, ms | From the heal to the last final state, s |
| --- | --- | --- | --- | --- |
| 1 | Pass | 54% | 108 | 33.3 |
| 2 | Pass | 54% | 107 | 31.8 |
| 3 | Pass | 55% | 101 | 33.2 |

[A gateway that closes connections or freezes](bugs/dropped-connection-ends-http2.md) was played at the same rate.

## The upgrade

A model-run test upgraded 0.5.0 to a534b40f under load, and went back once before the last node. The cluster had two gateways, a declared rate and a synchronous archive, and met 19 faults.
Its record of 51,870 calls passed, once a bug of 0.5.0 from before the feature level rose was excused.

## Leads

Models found these by reading, or saw them once. None has a test.

- After a restart, a retired gateway's feed may be skipped because its identity isn't proved yet.
- On a build from just after 40d8aa5d, four of 4,138 fresh seeds failed: `failover` 7300026, `lost-owner` 7300004, `lost-orders` 7300025 and `nodes-1000` 7300000. None was about money.
- `trailing-stories` 9100007 failed at fe09d619, with no loss. The store was down, and the only sale after `archive trail` came before its shard's gate had opened. So it didn't count as [proof of the switch](bugs/store-that-missed-the-switch-looks-complete.md), and got 504 for want of a second sale.
