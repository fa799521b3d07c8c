# Many machines, few ledger leaders

**The questions that only separate machines can answer.** On 480 machines a typical checkout spent 1,722 of its 1,958 ms between the outbox and the ledger's answer. By arithmetic, no node relayed there,
so each ledger leader read and wrote a packet for every batch. Is that the cause, and do relays or more ledger shards end it? On 24 machines of four cores, do twelve ledger shards set the capacity?
After the fix: is the typical wait within twice the floor's on 300 machines, which is about the fewest at which the old build relays nothing at 25,000 a second?

**The answers.** It was the cause, and the typical wait on 300 machines fell from 904 to 154 ms. On 198 it is 0.64 times the floor's, so **that aim is met.** On 24 × 4, 93% is accepted where the floor accepts all, so **that aim is missed.**

## The cause

A node relayed once its own calls came to 333 a second. Since 0.7 clients call each checkout's owner, so a node's only calls are about three batches for each checkout: 160 a second on 480 nodes, and 250 on 300.
But all of them go to twelve leaders, which then have 6,200 a second each, and as many answers. A packet takes about 85 µs at each end on these machines, so that is more than a core.
The queue filled the outbox's window, and the wait showed there. 0.3.0 was spared, since its clients called any node and it had 48 ledger shards.

## Method

The machines were virtual, 1 to 2 ms apart, with tunnels on their own cores. The workload is `sale.json` without payouts and refunds, at 25,000 a second unless said otherwise. Seconds 30 to 60 count, and times are in ms.
The sale began 100 s after the nodes. **Each figure is one run, and only one was audited.** The others used a load that reads only the gateway's record of the timed checkouts (d8b16e6c9), since an audit costs as much as two runs.
All of it took 274 core-hours.

## Before and after, on 300 machines of one core in ten zones

The limit is 18 ms, [counted as before](where-the-time-goes.md#method). "Typical" is the mean of the middle tenth, and "slowest" that of the slowest 1%.

| Typical / slowest | Limit | Before: d8d28b9aa | After: ff3b9af23 |
| --- | --- | --- | --- |
| The client, the node and the leader, both ways | 2 | 59 / 323 | 27 / 60 |
| To the gateway and back, twice | 4 | 14 / 144 | 12 / 44 |
| The checkout shard's three commits, with their waits | 7.5 | 29 / 438 | 23 / 96 |
| In the outbox | 0 | 204 / 1,031 | 2 / 104 |
| To the ledger and back | 2 | 368 / 845 | 63 / 260 |
| The ledger's commit, with its wait | 2.5 | 229 / 767 | 26 / 141 |
| **All** | **18** | **904 / 3,548** | **154 / 707** |
| Added p99 | | 4,260 | 553 |
| The mean of a leader's checkouts: half of the nodes; 90%; the last | | 1,061; 1,594; 3,577 | 168; 228; 443 |
| Accepted, and the audit | | All; none | All; clean, and the slowest took 8.6 s |

| The median machine, in % of its core | The node | The tunnel | Lost to the host | Idle | Packets a second, in and out |
| --- | --- | --- | --- | --- | --- |
| Before | 29 | 17 | 9 | 23 | 4,400 |
| After | 28 | 16 | 7 | 25 | 4,200 |
| After, a ledger leader | 26 | 21 | 22 | 5 | 6,600 |

The rest is the kernel's. The ledger's leaders have no row for before, since they changed: twelve nodes failed `/readyz` on average, and those that led at the end had been a third idle.
In both runs the slowest checkouts came from some fifty leaders, and waited for the ledger. Afterwards, half of them began within the same five seconds.

A second run of the new build added 125 at the median. At second 50 its 30 nodes of one zone were frozen. All was accepted, and seconds 52 to 78 added 137 to 174, and 367 to 637 at p99.
Those figures leave out the two seconds after the freeze. Submits that had gone to a frozen node took up to 7 s.

**Beside the floor,** on 198 other machines: the floor added 270 / 794 at p50 / p99, and d6a756b22 added 173 / 1,243 and accepted 99.998%. So the p99 is still 1.6 times the floor's.
The floor ran with `--pace-us 10000 --poll-us 10000 --cell 15`, and no other setting was tried. On the 300 machines its report didn't end in the time that we gave it.

## The options

A trial build (d8b16e6c9) took turns of 10 s on 201 machines. These are typical waits, in the order of the turns. A pace is that of calls and of Raft.

| Ledger shards | Way of the batches, and pace | Typical |
| --- | --- | --- |
| 12 | As before, which at this size relays through both cells; the nodes were still cold | 719 |
| | One relay, at 10 and 8, still cold | 442 |
| | One relay, at 20 and 8 | 252 |
| | Both cells, at 20 and 8 | 320 |
| | One relay, at 20 and 15 | 256 |
| | **One relay, at 10 and 4** | **190** |
| | As before | 243 |
| | Straight, at 3 and 1, as on 480 machines | 499 |
| 48 | One relay, at 10 and 4; again; at 10 and 2; at 5 and 3 | 265; 271; 281; 257 |
| | Straight, at 10 and 4, twice; at 3 and 1 | 403; 293; 277 |
| | As before | 298 |

- **Calls are now relayed when their busier end needs it** (`Ways`). For a ledger shard, that is when a cell has a call for it in each 10 ms.
- **They pass one relay,** that of the caller's cell, where ledger shards are fewer than cells. A relay beside the leader would only get the leader's packets on top of its own.
  We first did that at every size, and `packets-24` rose from 19 packets a checkout to 23, since twelve leaders are more than five cells.
  `packets-201`, whose clients call any node, then rose from 20 to 23, since its relays fill a packet for every cell anyway. So a node with that many other calls uses both cells, as it always did, and the suite has 20 again.
  That last rule came after the runs on separate machines, whose clients called the owners, so that it wouldn't have applied. Behind a load balancer, large clusters haven't been timed since. No message is new, so older nodes relay such calls too.
- **A node that only answers or relays now follows the pace too.** It used to keep the shortest. This wasn't measured alone.
- **More ledger shards lost** on small machines: they spread the load, but add packets everywhere.
- **The pace and the window stay.** Paces over 10 ms only added their wait. With the queue gone, a batch waits 2 ms for the window.

In the suite `hub-packets`, the two ledger leaders of 36 nodes had 2.7 packets for a checkout, and now have 1.3. Clusters under 16 nodes never relay, and 12 seeds of `faults` kept their fingerprint.
Sixteen processes, half of them of 0.7.0, sold 550 a second to two ledger shards with a clean audit. By arithmetic the new ones relayed at that rate, but we didn't count it.

## 24 machines of four cores, at 200,000 a second

| Machines | Build; ledger shards | Accepted | Typical | Of that, from the outbox to the ledger's answer | Refusals that blamed the ledger |
| --- | --- | --- | --- | --- | --- |
| The first set, by turns | Trial; 12; relayed, twice | 89.6%; 92.3% | 1,550; 1,724 | 924; 634 | 59,000 in the run |
| | Straight, three times | 93.7%; 94.4%; 93.6% | 1,248; 1,141; 1,513 | 766; 700; 630, the last with a window of 8 | |
| | Straight, at a pace of 10 ms in spite of ticks | 93.1% | 1,365 | 737 | |
| | Trial; 48; straight, twice | 96.9%; 93.7% | 1,019; 1,489 | 407; 602 | 24,000 in the run |
| | Relayed | 93.0% | 1,275 | 600 | |
| | Straight: at a pace of 10 ms; with a window of 1; of 2 | 90.4%; 92.9%; 89.6% | 2,026; 2,071; 2,534 | 546; 740; 585 | |
| The second, in this order | 686bc281b; 12 | 86.9% | 2,114 | 632 | 323,000 |
| | **686bc281b; 48** | **93.2%** | 995 | 358 | None |
| | The floor | 99.99% | Its report didn't end in time | | |
| | d8d28b9aa; 12 | 93.6% | 1,038 | 492 | None |

**So the new build accepted no more than the old one there,** and its one run with twelve ledger shards accepted less. In that run one ledger leader, on a full machine, fell seconds behind. We don't know whether the build or chance did that.

- **Busy shards now send their batches straight.** They had passed for quiet, since the window makes their calls few and large, and five full nodes relayed nearly all of the ledger's bytes. The gain is a few points by turns, and within the noise between runs.
- **From 16 nodes of four cores, `init` makes up to 48 ledger shards.** A reactor that led one of twelve had four times the ledger work that it has on three machines. The way through the ledger was shorter with 48 on both sets.
  That is two comparisons, and the accepted share didn't tell them apart. The count goes by the cores of the node that `init` calls.
- [A ledger shard that lags](bugs/lagging-ledger-shard-stops-all-orders.md) no longer stops the orders that don't need it.

**What stands in the way is a node's own CPU,** and not the number of machines. The median machine had 0.13 of its four cores idle: the node took 1.84, the tunnel 0.55, the host 0.48 and the kernel the rest.
That is 237 µs for an accepted checkout, as on three machines, where the floor took 77. Both received over 32,000 packets a second. By arithmetic, most of those are the gateways' answers.
In the two runs that we compared, the same ten machines made 70% and 85% of the refusals for capacity, whether or not they led a ledger shard. Equal shards on unequal machines would need about a fifth less CPU, by our estimate.

## Wrong guesses

- We suspected the window of three, and the pace. Both only showed the queue.
- We expected 48 ledger shards to end the refusals on 24 × 4.
- We twice gave the floor's report 40 s, and lost it. Both times it followed another run, and the clients were still waiting for some checkouts to end. We didn't find out why.

480 machines weren't run again. There each ledger leader hears from 20 relays, as in these runs, and each relay from 24 nodes in place of 15. Its core was nearly full at 300.
