# Admission control

**Problem.** By 0.2.2, admission had twelve constants in seven places, each added for one failed run. Whatever they didn't
foresee went wrong: captures and payout runs weren't admitted at all, and "slow" meant 100 ms however far apart the nodes were.

**Decision.** One question everywhere: how long would this work wait? There are two queues, the wait to be saved and the wait for the
gateway, and hard caps behind them. [The manual](../docs/operating/overload.md) says what a user sees. This file is about the first queue, and
[gateway capacity](gateway-capacity.md) about the second. The sections from "The nodes' own overload" on are the runs that
the present design still has to satisfy, and describe the `Door` of 0.2.2 (087a66e).

## Room from delay, and overload from growth

The door let 250 checkouts a lane wait. That is 80 ms of one machine's pace, so it was a delay in disguise, and wrong for a faster
lane or a longer round trip. Now the room is the measured pace times a delay, and that delay includes the quickest recent save. Credits for
stalls and allowances for new clients are gone. As in CoDel, a queue may outgrow its room for as long as a stall lasts.

Both designs ran in one model in virtual time (`ClusterModel`): a node of four lanes as a single queue, at three quarters of its
capacity, with two thirds of each checkout's cost coming a second late. These are not runs of the product. Saves take two to three round trips.

| Capacity a second, round trip | Event | The door | `PendingWrites` |
| --- | --- | --- | --- |
| 11,000, 1 ms | Three times the rate: accepted a second; save p99 | 10,400; 306 ms | 10,600; 191 ms |
| 40,000, 1 ms | The same | 33,800; 180 ms | 38,500; 191 ms |
| 40,000, 30 ms | The same | 24,900; 425 ms | 39,900; 419 ms |
| 11,000, 30 ms | The same | 10,600; **144 ms** | 11,000; 418 ms |
| 11,000, 1 ms | A stall of 600 ms: accepted in the next 10 s | 98.3% | 100% |
| 11,000, 1 ms | A failover of 500 ms, and half as many clients again | 97.7% | 100% |
| 40,000, 30 ms | A stall of 200 ms | 71.7% | 100% |
| 40,000, 1 ms | The round trip becomes 60 ms: accepted in the next 20 s | 24.7% | 94.6% |

The price is in the fourth row, and at a spike's start: overload is known only after 750 ms, so the first five seconds have a p99 of about 530 ms against 200 to 360.

What we got wrong on the way, all in the model:

- **A baseline that is frozen under overload.** No save is quick then, so it seemed right not to learn. But a longer round trip looks like overload, and the node stayed at 30% accepted for good. It now also learns when refusing only lowers the pace.
- **Two looks at the queue, 375 ms apart.** A stall of 600 ms was still growing at the first, and 4% of the next ten seconds was refused. "A new peak after 750 ms" is simpler and refused none.
- **The pace as what is let in while there is room.** A cold node at 30 ms never had room, so it never learned its pace. It is now what is saved.
- **Forgetting overload at a change of leader, and no more.** The writes behind the election started it again, and 1.4% was refused. It can't start for 3 s now. Leaders that change all the time leave only the cap of 750 ms.

## Slack ends an overload

One [ramp](capacity.md) refused a steady 5 to 8% while its rate rose by a third. After a take-over, half-idle nodes refused most of what a saturated load generator sent.
An overload ended only when refusals fell under 5%, and patience came back only when they fell under 1.25%. But without patience, every stall or burst brings refusals, so the state fed itself.

The missing fact was that the queue drains in between. Now 100 ms with a half-empty queue and no refusal end the overload, and such time earns patience as fast as it passes. A gap in the clients' requests also counts as a silence.
These figures are the model's, for a node that saves 11,000 a second. It was offered 22,000 for 10 s and then 7,000, and refused clients tried once more.

| What follows the overload | Before | Slack after 500 ms | **After 100 ms** |
| --- | --- | --- | --- |
| A stall of 250 ms every 1.7 s: accepted at once | 89% | 99.6% | 100% |
| A stall of 350 ms | 73% | 89% | 100% |
| Clients send every 300 ms: accepted a second | 2,700 | 2,700 | 6,900 |
| Every 600 ms | 1,400 | 6,900 | 6,900 |
| The price: the worst save p99 in twenty lasting overloads of 1.03 to 2.1 times, ms | 461 | 425 | 522 |

Pauses of 150 or 250 ms at random times, about one a second, still cost 1 to 17% at 85% load, since some come back to back.
We took this for the ramp's cause too, which was wrong: with it, another ramp refused 0.7 to 6% from 17,100 to 20,700.

## Large batches are no queue

We then ran a ramp whose nodes only counted what they would have refused, until a queue was 750 ms too long. From 18,700 a second, saves took 40 to 120 ms on average, and up to half of a second's requests found their queue beyond its room.
The rule would have begun to refuse there. But the cluster kept up until 20,767, since that wait is its batches, and larger batches are cheaper. A few refusals don't shorten them, so refusals that had begun went on.

The room now counts on saves of at least 100 ms, less the share that is refused. That makes it 200 ms in calm, and as tight as before once as much is refused as saved.
The figures are the model's. Each p99 is the mean and the worst of eight runs, in ms.

| Rule | Accepted after an overload, with batches of up to 220 ms | Save p99 at 1.03 times capacity | At 2.1 times | Other results |
| --- | --- | --- | --- | --- |
| Before | 62% | 419, 522 | 268, 307 | |
| An allowance of 200 ms beside the silence | 63% | 407, 486 | 274, 325 | |
| That, and 100 ms beyond the room that need no patience | 100% | 471, 556 | 273, 325 | |
| The same, less the baseline | 99.9% | 393, 464 | 269, 316 | It learned a longer round trip too slowly, and three repairs of that failed |
| **A larger room while little is refused** | 100% | 430, 520 | 273, 319 | A round trip that grows to 60 ms now refuses nothing |

With it, a ramp refused nothing up to 21,900 a second, and its CPUs waited 0.6 s for the host. The ramp that had refused from 17,100 added about as much time at low rates, but shared its machine with a second cluster.
`spike.json` at 9,000 on three cores passes, with 330 and 362 ms at p99 for submits and reads (1.2 s of waiting). Each is one run, with a clean audit.

## The nodes' own overload

The first rule was the age of a shard's oldest uncommitted write: past 150 ms, its leader refuses new sagas. One signal
covers CPU, disk and slow followers, and a leader can still answer a repeat of an accepted checkout. We thought that was
enough. **`spike.json` showed that it wasn't**: three times the rate, and the retries of all who were refused, made the
cluster do almost nothing, and it stayed so for half a minute after the spike had ended.

| `spike.json`, 12 cores, *busy*, one run each | Base | Accepted a second during the spike | Submit p99 | Afterwards |
| --- | --- | --- | --- | --- |
| The leader refuses (45d9eec) | 22,000 | 48,800, falling to 4,200 | 7.8 s | not seen |
| The same, with the log's memory bounded | 22,000 | 59,000 at best, falling to 1,100 | 9.5 s | still failing 25 s later |
| **The node that is asked refuses too** (`Door`) | 20,000 | 23,000 to 65,000; 39,400 completed | 0.74 s | p99 31 ms after 11 s |

Our first guess at the cause was the heap, since MicroRaft keeps entries by count and overload makes them large. That was
a real fault ([stalls](stalls.md)), but the second row shows that it wasn't this one. A refusal at the leader comes after
parsing, routing and an index look-up, and waits in the same queues as the work. Once those queues passed a second,
routers sent each call again, and clients timed out and sent theirs again.

The door's first rule limits how many writes may wait for each shard. A rate would have to be learned, but with a fixed number
waiting, the intake falls as soon as saving slows. The number is for each shard, so a dead leader can't use up the room of
the others, and it applies only after a slow write, so that a burst at an idle cluster isn't refused.

**On 18 cores that rule alone swung wildly.** Two thirds of a checkout's cost come a second after it is let in. So whenever
the captures had drained, saving was quick, 90,000 a second got in, and their captures then filled the heap. The second
rule damps that: after a slow write, a lane's intake may be only a quarter above its own recent average.

| `spike.json` at 25,000, 18 cores, one run each | Accepted in a second, least and most | Completed a second | Submit / read p99 |
| --- | --- | --- | --- |
| 500 waiting a lane (52762f2) | 215; 95,000 | 29,200 | 805 / 2,343 ms |
| 400, and a gradual rise | 40,000; 79,000 | 55,300 | 362 / 511 ms |
| **250, and a gradual rise** (e7e3e9a) | not read | 53,800 | 266 / 392 ms |

The price is that the door can't tell a repeat from a new checkout. The API allows that: a 429 speaks only of its own
request.

**Room from delay lost some of that.** At 25,000 on 18 cores, the spike's submit p99 is now [over its limit in two runs of
three](figures-0.2.2.md#overload-faults-and-a-quiet-day), though the run at 500 passes. The model had only been offered 2.25 times its capacity, where that spike
offers about 1.2. With a load just over capacity and a pause of 60 ms about once a second, it shows the same:

| Offered, of capacity | Save p99 over two minutes, before, ms | After |
| --- | --- | --- |
| 1.03, with a round trip of 1 and of 15 ms | 434, 639 | 509, 462 |
| 1.1 | 638, 677 | 314, 292 |
| 1.2 | 233, 289 | 224, 259 |

Few refusals ended the overload, and the queue then got a whole stall's allowance again. A queue that stood below its first peak never counted as growing at all.
So the allowance is now used up and earned back, as the door's was. The baseline also counts once, where twice let it and the room raise each other.
The price: with pauses of 150 ms, as little as 90% is accepted 11 to 21 s after a spike, where it was 93%. Dropping the allowance
to nothing at any overload made that 85%. Two rooms, a tight one only under overload, left the p99 at 526 ms for 1.1.
A run on three cores showed nothing, since the machine was too crowded for the load generator to keep its rate.

## A stall is a silence

`spike.json` at 25,000 on 18 cores offers about what three nodes can do. There the queue rose and fell all the time, and each rise passed for a stall and got
its 750 ms. The limit on a submit's p99 is 500 ms.

| Rule | Submit p99, ms |
| --- | --- |
| 0.2.2 | 182, 184, 146 |
| An allowance that refusals use up, in turn with those | **506**, 392, **545** |
| The same, on a second machine | **871** |
| There, with refusals that cost four times as much | **841** |
| There, with an allowance that follows the longest recent silence | 359, 269, 204 |

The wrong guess was that the allowance lasted too long into the overload. The slow seconds came later, when nothing was being refused.
In a real stall nothing is saved, and in these rises saves went on at full pace. The last three rows weren't run in turn.

## A stall is not overload

With those rules, a stall of 200 ms at peak turned checkouts away, to come back a second later, where they would have waited. Once
1% were, the p99 went from about 300 ms to 2,500 ([open calls](open-calls.md)).
A full queue can't tell the two apart, but time can: a stall ends. So a lane saves up 5% of what it lets in, up to 600 ms of its traffic,
and may overfill the queues by that much. Lasting overload spends it at once. The leader's own limit went from 150 to 500 ms, since
the door now acts first.

Overload is still held. On six cores, `spike.json` at 20,000 offered 60,000 a second; 32,800 completed, with submit p99 137 ms (one run, *busy*).

**A 409 is not silence.** The rule for a silent gateway counted any call without an outcome. A lane that had just gained leaders replayed
their running calls, got 409, and had no recent rate of its own, so it refused checkouts for a second or two after each hand-over.
In `sale-node-down.json` that was about 4,000 refusals with every node up and the gateway healthy, and none once a 409 stopped counting.

## A rise is not overload

The rule against surges began at one save of over 100 ms, and looked only at its own lane. When three of six nodes were removed, the other three's clients doubled,
and in one second they refused a third of the checkouts while submit p99 was 48 ms ([reshaping](reshaping.md#three-reasons-for-refusals-022)). The cluster's load hadn't changed. A restarted node had met the same
fault, and been given ten seconds' exemption, which one stray checkout could use up.

The right signal is the whole cluster's intake, which no lane knows; the leaders would have to send it. We chose to wait for evidence of overload instead: the rule now
begins when the door has had to refuse, or a save has taken over 400 ms, and lasts until 5 s after the last of either. The second sign came from review: with
100 shards, a lane may hold 3,200 checkouts before any one queue is full. Review also found that overfills counted towards the usual rate, which began a spike a fifth too high.

We hoped that this would make the exemption needless. It didn't, since a cold node does fill a queue now and then. `restart` at 22,000 on 12 cores, one run each, in turn:

| A new lane's allowance (before the two findings of the review) | Refusals per 100, in the worst five seconds after each start | Added p99, ms | Stolen, s |
| --- | --- | --- | --- |
| 800 checkouts, its usual burst | 0, 17, 3 | 1,816 | 71 |
| **20,000 checkouts** (a50cbc7) | 0, 0, 0 | 150 | 42 |

It is a filling of the bucket that the rule has anyway, so there is no clock.

**That mended only the planned half.** On e1a6e79 the `failover` drill accepted 97.7% in one window. A failover is itself a very slow save, so the rule began just as the dead node's clients came over.
0.2.1 had refused them too, and passed with 99.1 and 99.5%. So a lane gets the same allowance when a shard changes leaders during a save:

| `failover` at 22,000, one run each | Refusals per 100: cut off, killed | Accepted | Stolen, s |
| --- | --- | --- | --- |
| 0.2.1 | 8, 12 | 99.5% | 86 |
| e1a6e79 | 21, 8 | **97.7%** | 96 |
| **46dc2d6** | 10, 0 | 100% | 36 |

Two limits remain, neither measured. Leaders that change again and again under overload keep the rule off, and leave only the queues' limit. And a spike at a lane that has hardly been used gets its 20,000 in.
