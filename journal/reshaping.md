# Growing and shrinking under load

These are [drills](README.md#reading-older-entries) from before 0.3.

## The first runs

At `4d54bb3`, shared.

- **3 one-core nodes grown to 6 and drained again, at 5,400 a second**, 70% of their peak. The audit was clean and the moves
  finished, but the accepted share in ten-second windows fell to 87% while growing and 67% while shrinking. The aim is 99%.
  Apart from the shared CPUs, the suspects are that copies are limited in number but not in bytes a second, and that a
  cold JVM is given leaders at once. At 1,000 a second (`2268386`), every checkout was accepted.
- **Ledger down for 60 s, a checkout node dead, then a rolling restart, at 500 a second.** The first try restarted a node
  before the dead one's replicas were rebuilt. Four shards stopped, as the restart rule says, so the audit couldn't read
  them and failed. `cluster remove` started them again. The second try waited for `cluster status` first, and its audit was
  clean. All checkouts were accepted for 55 s without the ledger, 69% in the worst window after its return, and 93% in the
  worst of the restart, which had one stall of 3 s whose cause is unknown.

## On a machine that ran nothing else

| Run | Refusals | Accepted |
| --- | --- | --- |
| `CORES=4 RAMP_S=15 WARM_S=25 HOLD_S=22`, 15,400, before any fix (`16e8cca`) | | 99.8% |
| One core, `RAMP_S=15 WARM_S=45 HOLD_S=28`, 5,400, unpaced (`874949c`+) | 7 | 99.8% |
| The same, paced and with less inlining (`e2d9c41`+) | 5 | 99.9% |
| 8,300, which is 70% of the new peak (`af03d8c`+) | 3 | audit cut off by the time limit |
| The same, longer (`RAMP_S=25 WARM_S=35 HOLD_S=46`), beside five simulations | 13 | **98.7%**, 15 to 20 s after the new nodes started |

So the old code met 99% too, once warm and on a quiet machine, and these small histories can't show what the limit on
copying is worth. At 8,300 the worst windows come early in the growth. We suspect that a cold node takes a full share of
clients as soon as it is ready, which nothing paces. The four one-core runs' loads ended 5 to 17 s before the shrinking did.

## Three reasons for refusals (0.2.2)

One-core `reshape` (`RAMP_S=25 WARM_S=35 HOLD_S=46`, 8,300) had missed 99% once, and we blamed the quicker hand-overs or the host. **Both guesses were wrong or beside the point.**
A throwaway build logged the cause of each refusal, each slow save, hand-over, copy and collection. In the stretches that we read, hand-overs took under 100 ms and none failed.

| Run | Accepted while growing | While shrinking | Why they were refused | Shrunk in | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 557e00c, which behaves as 0.2.1 | **98.5%** | 99.7% | Full queues, before any new node was ready | 45 s | 157 |
| The same with one move to a node at once, beside it | 99.8% | **98.4%** | The rule against surges, with submit p99 under 60 ms | 66 s | 157 |
| With the door's new rule (a50cbc7), alone | **94.1%** | **98.1%** | Full queues, from the ramp's 17th second on, and again as the last shards were copied | 42 s | 158 |
| With all three changes (0f95a3e) | 99.9% | 100% | Full queues at a node that had just joined | 40 s | 105 |
| The same with one move at once, beside it | 100% | 100% | The same | 49 s | 104 |
| e1a6e79, alone | 100% | 100% | Not logged | 43 s | 17 |
| **46dc2d6**, alone | 99.9% | 100% | Not logged | 34 s | 34 |

The host was kinder to the last four, so the table overstates the gain. Each cause has its own evidence:

1. **The door took clients who came over from the removed nodes for a surge.** [Its rule has changed](admission.md#a-rise-is-not-overload).
2. **`remove` sent the clients away at once**, so three nodes had all of the HTTP work while they copied. A removed node now stays ready until it is empty. We didn't measure this change alone.
3. **The quiet day's tuning had slowed the warm-up under load.** [Warming a small node up](warm-up.md#the-compilers-priority-022) has the runs.
