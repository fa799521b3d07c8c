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
| One more, at c52d5209 | Pass | 54% | 84 | 32.3 |

[A gateway that closes connections or freezes](bugs/dropped-connection-ends-http2.md) was played at the same rate.

## The last build

These ran at 91f64a92, once each unless noted. Only a drill's check for new gateways changed after it.

**Workloads at 500 a second.** We first ran them beside the reproducers, which was a mistake. `faults` then had 12 payments late, and four others missed limits of latency. No audit of money failed.
Those five were run again beside fewer clusters. Nine of the ten workloads then had a pass, and `faults` also on five nodes.
`far-apart` added 372 and 384 ms at p99, where 200 are allowed, and 214 in a third run with the least load beside it. Release 0.5.0 missed it too, with 270 ms under a load between those.

**Records of clients' requests under faults.** Neither broke a rule of money, and both failed the independent checker.
On three nodes, the checker took a refund that stated its fee for the same request as one that didn't. A corrected copy passes that record.
On five, one payout that named no gateway got 503, ten seconds after two frozen nodes had woken.

**The upgrade.** 0.5.0 was upgraded under load, and went back once before the last node. The cluster had two gateways, a declared rate and a synchronous archive, and met 19 faults.
Of 47,405 calls, one search missed a spare hold's void, as 0.5.0 does, before the feature level rose. The checker also objected to three payouts of runs, which the corrected copy takes for ones that had waited.

**Fresh seeds.** None of 2,621 failed at c52d5209, and two of 2,621 at 0623b1cd: [one is fixed](bugs/changing-settings-block-a-take-over.md), and [one is open](bugs/sole-sale-proves-no-switch.md).

## Leads

Models found these by reading, or saw them once. None has a test.

- On an overloaded machine, a restored node of `GatewaysIT` wasn't ready in a minute. Its log was gone, and 28 repeats passed. Other programs were choosing ports from the same range. The test now prints why a node isn't ready.
- An open checkout's `/entries` can omit a posted sale, and `next` may then skip it.
- With a node's fault every 20 s, `open-payouts` hadn't ended after 170 s. New leaders seem to start the rereading again.
- A lost pending refund that settles while a restored cluster restarts might pass for a rollback.
- A second process of one name exited two seconds after the holder had died, so neither ran.
- A trailing store that dropped 40% of its calls cost 1 to 2% of the checkouts a 429.
- While `init --archive` is waited for, `/readyz` passes though payments get 503.
- With 30% of the answers taking 15 s, 58% of the payouts got 429. With two gateways of which one queues, 43 of 60 got 503.
- The console's overview called a gateway down while its page of gateways, which is one node's view, called it healthy.
- After a failover the timeline says that the earlier attempt moved no money, though it may have left a hold.
