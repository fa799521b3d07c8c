# Packets in a large cluster

## The problem

On 200 one-core machines at 25,000 checkouts a second, 0.2.2 sent 120 TCP segments a checkout and added 3.4 s at p99,
while its JVMs used 17% of their cores. On 24 nodes of one machine it sent 93. Batching is all that makes a checkout
cheap, and it vanishes when each node has 125 checkouts a second for 200 peers.

Counted by kind of message, a checkout of four legs on 201 nodes cost:

| Cost | Messages | Why it didn't batch |
| --- | --- | --- |
| Raft rounds, for writes and reads | 37 | Each shard starts a round as soon as it has anything, and it rarely has two things |
| Forwarded submits and outbox batches, with their answers | 10 | 402 × 48 outbox streams, and any node forwards to any other |
| Forwarded reads, with their answers | 4.6 | Likewise. Platform balances are 0.2 of these, so they were left alone |
| Gossip | 0.2 | |

TCP then added its own: packets flowed one way on each connection, so acknowledgements had nothing to ride on.

## Options

`scripts/simulate.sh packets-24 --first-seed 3 --seeds 1`, and `packets-201`, with 125 checkouts a second for each
one-core node. One seed each. CPU is free there and a hop takes about 0.2 ms, so the added time is the price of waiting,
with none of the gain. *Busiest* is packets a second to and from one node.

| 24 nodes | Packets a checkout | Of those, with Raft | Busiest | Added ms, median |
| --- | --- | --- | --- | --- |
| As before | 43.0 | 30.1 | 13,454 | 14 |
| 6 ledger shards, not 48 | 34.6 | 23.7 | 12,596 | 14 |
| Pacing at 3 ms | 14.7 | 4.4 | 5,099 | 47 |
| That, and 6 ledger shards | 13.1 | 4.3 | 4,807 | 47 |
| Pacing at 3 ms, and relays | 9.5 | 4.7 | 5,386 | 51 |
| **Pacing at 2 ms, and relays** | 13.1 | 6.3 | 7,979 | 39 |

| 201 nodes | Packets a checkout | Of those, with Raft | Busiest | Added ms, median | Peers a node |
| --- | --- | --- | --- | --- | --- |
| As before | 48.8 | 34.5 | 19,703 | 6 | 196 |
| Pacing at 10 ms | 14.6 | 1.5 | 7,480 | 105 | 195 |
| That, and 12 ledger shards (`85dbc1f`, undone in `b2647ff`) | 12.7 | 1.5 | 13,491 | 106 | 194 |
| **Pacing at 10 ms, and relays** (`c31fca7`) | 4.2 | 1.5 | 6,010 | 138 | 46 |
| The same in ten zones | 4.2 | 1.5 | 6,270 | 134 | 52 |

- **Pacing** removes Raft's share, because the layout already puts a node's shards on the same few peers. It does nearly
  nothing for calls, which go to everyone. It is in the sender's batcher and not in each shard, so that all shards' rounds fall into step.
- **Fewer ledger leaders** lost. A checkout shard still has one sale at a time for each, so streams stay empty, and the
  leaders that remain are twice as hot. It would also lower the ledger's ceiling for good.
- **Relays** remove the calls' share. They carry only calls and answers, so no failure of theirs can depose a leader.
- A client that knows the placement wasn't built. It could save the three forwarded requests but not the outbox, so at
  most 6 of the 13 packets that pacing leaves, and only for users of that client.

The interval is 1 ms plus 1 for each 24 nodes, and 10 at most. At 24 nodes, 3 ms saved packets that weren't needed, for 12 ms more.
Under 16 nodes nothing waits and nothing is relayed. Nor is it on a quiet reactor, where relays would triple the packets,
or on one so busy that its direct packets are full and a relay would carry a whole cell's bytes. Those bounds are arithmetic, not tuned.

**One connection for both ways** (`61cc702`). In the run below, about one in seven of the segments between nodes was a bare
acknowledgement. Simply answering on whichever connection a peer had dialled would have let a node's stale double take its
packets, and vote in its place. So both still dial, and share only if each connection leads to the same process.

## A relay that fails

The first design pinged the relays, and sent calls straight to any node whose call had needed resending, until a ping came
back through the relays. `cut-relay` failed it: when a relay lost its link to one node, each sender paid a second the first
time that it called that node, however long after. Now the relay pings its own last hop too, and takes a detour through
another of the cell. That made the senders' list needless. The suite's cut at first let pings through, as no real cut does;
it now drops them too.

The slowest read, in ms, as a mean of 8 seeds on 16 nodes, while calls were still resent after 1 s:

| The busiest relay | Before | At the failure | From 2 s after |
| --- | --- | --- | --- |
| Dies | 80 | 1,070 | 54 |
| Is 250 ms late | 80 | 537 | 53 |
| Loses one link | 75 | 1,056 | 53 |

A held read is never relayed, since its loss would show only when its hold ended.

## Ledger leaders

On 201 nodes a ledger leader takes 2,000 postings a second, and its node also led two checkout shards. It now counts as a
third of the ratio of the shard counts, which is a guess from the messages and no measure of CPU, and its checkout leaders
go to its peers. Messages to such a node fell from 5,562 to 4,073 a second (`22ebf66`). Measured load wasn't used: ids are hashed, so
shards of a kind are alike, and a plan that follows measurements can oscillate.

## Real processes

`sale.json` at 3,000 a second on 24 one-core nodes of one machine, counting the segments of nodes, clients and the gateway
from second 40 to 70. Other work kept the machine's cores full, so the times say little.

| | Segments a checkout | Accepted | Added at p99 | Load average, on 32 cores |
| --- | --- | --- | --- | --- |
| 0.2.2 | 93 | | | |
| 3 ms, relays, shared connections | 23 | 100% | 215 ms | 47 |
| 2 ms, and heaps of 1.3 GB (`66519c2`) | 27 | 100% | 345 ms | 124 |

Both audits were clean, and both runs missed the workload's 100 ms. Whether an idle machine meets it is unknown. There the
count may be a little higher too, since a node that waits for a core batches more. Of the 23, clients had about 7 and the gateway 6.
None of this has run on separate machines.

## Wrong guesses, and what is left

- I expected HTTP alone to take 25 segments, and so chose 3 ms. It took 13.
- Some runs had one checkout a second late, and I suspected the relays of losing a message. No call had been resent after a wait.
  Leaders were still being handed back after the founding; once the count waited for that, the slowest added 163 ms.
- An idle shard costs what it did: the rounds that renew its lease, and the library's heartbeats. An idle node's share of
  those doesn't grow with the cluster, but it does with the shards that it has.

## A wait that doesn't grow with the cluster

The interval grew to 10 ms, and a checkout waits for it at some twenty hops. So 201 nodes added 158 ms at p99 with free CPU. The aim in 0.5 was 40 at every size.

These runs have 12 ledger shards, hops of 0.1 ms and syncs of 0.25 to 1 ms, with one seed each. The suite used to draw the network's speed from its seed, which made my first runs look twice as slow as they were.

| Pace of Raft and of calls, ms | Relays | 24 nodes: p99 | Packets | Busiest | 201 nodes: p99 | Packets | Busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **1 and 3** | Yes | 32 | 19.1 | 8,613 | 31 | 19.7 | 21,381 |
| 2 and 2 | Yes | 35 | 16.2 | 9,696 | 33 | 17.8 | 27,794 |
| 2 and 3, the mean of six seeds | Yes | 40.5 | 13.6 | 7,260 | | | |
| 2 and 2 | No | 28 | 19.3 | 5,740 | 24 | 21.1 | 18,088 |
| 2 and none | No | 29 | 18.0 | 5,370 | 25 | 20.8 | 17,789 |
| 3 and none | No | 43 | 15.7 | 4,506 | 33 | 18.2 | 16,618 |

Raft's packets are spread evenly over the nodes, and the calls' gather at relays and ledger leaders. So the time goes to the calls. **The price is five times the packets at 201 nodes,** and a busiest node with three and a half times as many as before.

At so short a pace the relays no longer earn their keep: without them a checkout is quicker, and the busiest node has less to do, for a packet or so more. They were kept because that node is then a ledger leader, which can't be
spared as a relay can, and because only separate machines can show what a packet costs. If those agree with the simulation, the relays should go.

Ledger shards stop at 12 and not 48. A prototype that fed one shard of 0.4.0 directly, on three nodes of two cores, posted the entries of 74,000 checkouts a second in batches of one. It had no reads or payouts.
The whole sale was later ramped to 90,000 on three nodes of six cores (fb75c74f). With one ledger shard its capacity was 69,750, and 48,750 within 100 ms at p99. With six it was 77,250 and 53,250, and the tools may have been the limit. Both audits were clean, and the CPUs waited 36 and 13 s for the host.
A second run with one shard gave no result within its limit of 300 s, while the CPUs waited 1,392 s.

## One connection for each peer

From six nodes up, all of a node's reactors share one connection to each peer, which `Carriers` spreads over the shard reactors. A prototype with one thread for all peers took 12% off the median on twelve machines, and added 6% on three.

These are three pairs in turn on one machine of 32 cores: six nodes of four, with `sale.json` shortened to 24 s, at 25,000 a second. All passed. In the first pair the CPUs waited 16 s for the host, and in the others about 3.

| Connections to a peer | Added p50, ms | Added p99, ms | us a checkout | TCP segments a checkout, with HTTP's |
| --- | --- | --- | --- | --- |
| One for each reactor | 28.9; 24.8; 24.6 | 72; 43; 40 | 524; 517; 506 | 9.0; 9.6; 9.5 |
| One | 27.5; 24.4; 24.6 | 50; 41; 40 | 507; 490; 492 | 8.9; 9.3; 9.2 |

So it saved 3 to 5% of the CPU in each pair, and the extra hop didn't show. Segments fell less than expected, perhaps since only half of the reactors now host shards. It hasn't been run on separate machines.
