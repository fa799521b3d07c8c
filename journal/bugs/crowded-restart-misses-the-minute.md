# crowded-restart-misses-the-minute

**Found by** a model-run test of load. It is **open**.

**How it shows.** At a load average of about 130 on 32 cores, a run with a restart of every node had 48 of 77,027 payments late on 3 nodes, and 18,107 on 12. One checkout's next call came 54 s after the restart.
The gateway lagged by seconds too. Both runs pass at a load of about 30. Money moves once.

**Cause, in the simulation.** Three nodes were charged 0.6 ms for each message, stretched as on a crowded host, and restarted during a sale of 100 a second.

| Stretch | What happened |
| --- | --- |
| 4 | Nothing was late, in ten seeds |
| 8 | Shards had leaders again within 5 to 10 s, but none held its lease, and no call left, for about 20 s more. The slowest capture came after 29 to 37 s |
| 12 | Leaders came and went, without a lease. Captures were late in 3 seeds of 10 |
| 16 | Captures were late in all ten |

A message waits so long for a saturated reactor that a round takes more than [the lease](../fencing.md). The leader still commits, and so accepts work, but may not call the gateway.
That fits the real runs' silence of 54 s, but we haven't traced those, so their cause may differ.

| Tried or considered | Verdict |
| --- | --- |
| [Renewals](slow-disks-keep-leader-from-gateway.md) at every tick | Tried. They wait in the same queues, and made it worse: at a stretch of 10, captures were late in 4 seeds of 4, against none |
| Call without a lease | A deposed leader would call too. Money moving once comes first |
| A lease that grows with the round trip | Not built. Followers would have to promise as much, and keep that promise across a restart. |
| Refuse work while the lease is missing | Not built. It can't help what was accepted before |

**On real processes.** Three nodes restarted with 48,000 captures to look up. Once 3,000 calls had left, twenty busy loops joined them on their two cores. The gateway had a third core to itself, so the delay is the nodes'. Each row is one run, on a machine whose other cores were busy, so only large differences mean anything.

| Build | Calls made 50 s later |
| --- | --- |
| As it was | 17,344 |
| Calls wait for the lease in one list, and leave 128 in a turn of the loop | 9,520 |
| The same, and all leave at once. **Kept** | 35,347 |
| An unsafe lease of 10 s, to see what any longer lease could give | All, after 46 s |

Each call that lacked the lease looked for it again every 25 ms, so 16,000 of them gave a starved node 640,000 tasks a second. `LeaseWaiters` has one timer for all, which `GatewaySchedulerTest.callsCostNothingWhileTheyWaitForTheLease` shows. Letting them go in turns was a wrong guess.
Every build made next to no calls for the first 15 to 25 s, the one with the long lease too. So a longer lease wouldn't end the bug, and it would put the fence at risk.

**What to do.** Give nodes CPUs of their own. The late payments end by themselves once the host has room.

**Test.** `StarvedNodesTest.aStarvedHostKeepsTheMinute` is expected to fail. `aBusyHostKeepsTheMinute` is its control.
