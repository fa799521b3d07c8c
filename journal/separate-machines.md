# 0.5 on separate machines

## The questions

On one machine packets are nearly free, the replicas share a disk and a clock, and 32 cores hold a dozen busy nodes at most. That leaves these questions open.

| Machines × cores | Question | 0.3.0 | Aim |
| --- | --- | --- | --- |
| 3 × 4 at 25,000 a second | Does the new hot path leave enough CPU for the network? Does [the tick](tick.md) earn its wait? What does a power cut cost? | 74% accepted, at 8 times [the floor](floor.md)'s median | 99.9%, with p50 and p99 within 1.5 times the floor's |
| 24 × 4 at 200,000, then shrunk to 6 | Does capacity grow with the machines? Does [the audit after a shrink](bugs/audit-stalls-after-shrink.md) end? | 68%, and it didn't | 99.8%, and a clean audit |
| 201 × 1 at 25,000, from cold, then a zone lost | Does [the short pace](packets.md#a-wait-that-doesnt-grow-with-the-cluster) hold where packets are dear, and should the relays go? Are cold nodes still late? | 1.9 times the floor's median | 1.5 times, and no checkout late |
| 970 × 1 at 25,000, planned since 201 met their aim, but not run | Does any checkout of a cold cluster still [miss the minute](bugs/cold-cluster-misses-the-minute.md)? On 201 machines none did in 0.3.0 either, so fewer can't tell | [776 were late](thousand-machines.md) | None |

## Method

These are virtual machines of an AMD EPYC, 1 to 3 ms apart, whose speed varies by up to a factor of two. Their packets go through a tunnel on their own cores, which took 1.3 cores of four under load.
The workload is `sale.json` without payouts and refunds. It rises for 20 s, and seconds 30 to 60 count. Clients call any node, and shards have three replicas. Gateways and the load had
machines of their own: 3 and 2, 12 and 12, and 9 and 9. Added times are in ms, from the worst part of the load. CPU is the nodes' own, in us for an offered checkout.

Trials were ended before their audits, to save machines. They say nothing of correctness, and their times are the nodes' own means: of a submit, and from the captures' commit to `completed` (*posting*). Each is one run, and only rows of one table shared their machines.

## Three machines: all accepted, at over three times the floor's wait

In turn, with the code of about b56713ee and the pace of 892855dd. Every run accepted 99.9% or more. † marks an audit that didn't end in its slot; the product's others were clean.

| | Added p50 | Added p99 | CPU |
| --- | --- | --- | --- |
| 0.5 | 160, †, 159 | 570, †, 411 | 219, 222, 222 |
| The floor | 45, †, † | 108, †, † | 88, 87, 86 |

**The wait misses its aim:** it is 3.6 times the floor's at the median, and 3.8 to 5.3 times at p99. The machines were 78% busy, where the floor leaves them half idle. A commit took 10 ms though a sync took 1, since each hop queues for a core, and a checkout has about fifteen hops.

Trials with 338e1162, on machines where the floor added 33 / 70 with 81 us:

| Trial | Submit | Posting | CPU | |
| --- | --- | --- | --- | --- |
| As it was: four reactors, with the tick | 32 | 63 | 184 | |
| No tick | 42 | 88 | 194 | **So the tick stays** |
| Short time slices, as on smaller nodes | 29 | 56 | 192 | **Kept.** A submit's p99 fell from 104 to 86 |
| Three reactors, with short slices | 25 | 49 | 176 | The host was quieter |
| Two reactors | 31 | 58 | 160 | An audited run added 103 / 244 |
| The same with no tick | 32 | 63 | 165 | |
| Two reactors, with three rounds in flight | 27 | 50 | 173 | 14% sooner for 8% more CPU, which is what is short |
| Four reactors, with two rounds in flight | 45 | 93 | 187 | One host took a whole core away |
| One reactor | 56 | 190 | 119 | 85% accepted |

Fewer reactors help only because the tunnel takes a core, so the default stays. The later series has [pinned reactors](tail.md) and took 15% more CPU than these trials, where the floor took 7% more. Pinning wasn't tried alone on four cores, and may cost something there.

**A power cut** of one machine at second 40, with its start 16 s later (338e1162): the audit was clean, and the slowest checkout took 14 s. But only 98.7% of seconds 30 to 100 was accepted, and 95.7% while it was down. Two such machines can't carry the sale.

## 24 machines: a ledger shard's ceiling

The first run was worse than 0.3.0's. The floor accepted 99.9% with 76 us.

| At 200,000 a second | Accepted | Posting | Wait for a ledger round: median, worst node |
| --- | --- | --- | --- |
| 933a01f1, with short slices | 51% | 3,435 | 158, 7,222 |
| A tick of 10 ms | 46% | 4,608 | 247, 4,622 |
| That with two reactors | 83% | 1,385 | 309, 773 |
| **With both fixes below** | **92%** | 1,095 | 59, 455 |
| That with two reactors | 85% | 1,176 | 51, 693 |
| That with a tick of 10 ms too | 90% | 457 | 61, 109 |

I first blamed packets, and lengthened the tick. The clue was that a ledger shard's commands waited for five rounds and more. A round carried 256 KiB at most, and took 60 ms on a busy node.
That was enough for 48 ledger shards, but not for the 12 that 0.5 stops at. [One shard had carried 69,750 a second](packets.md#a-wait-that-doesnt-grow-with-the-cluster) on one machine, where rounds are quick.
The backlog then fed itself. The gauge of the outbox's lag walked all of it at each scrape, which the load's twelve parts made 11% of a node's CPU, and every heap had full collections.

A round now carries 1 MiB, and the gauge looks at the first 1,000 checkouts (5a34d9f2). The two weren't run apart. **92% still misses the aim.** The machines are then full: 3.2 cores busy and 0.4 stolen, of which the node has 1.6. Its profile is as flat as on three machines.

**The shrink.** An audited run accepted 92% again, and added 1,517 / 6,562. The rate then fell to 10,000, and 18 nodes were removed in 91 s with everything accepted. The audit of 11.8 million checkouts was clean, and ended 287 s after the load. So the earlier audits had only been given too little time.

## 201 machines: the relays stay, and the pace follows them

| At 25,000 a second, from 5a34d9f2 | Submit | Posting | CPU, and with the tunnel | Segments | Times that a node gave up its leaders |
| --- | --- | --- | --- | --- | --- |
| Raft at 1 ms, and calls at 3 | 176 | 266 | 2,348; 5,452 | 86 | 57 or more |
| The same with no relays | 92 | 768 | 1,930; 5,356 | 109 | Not counted |
| Both at 10 ms | 134 | 200 | 1,847; 4,344 | 65 | About 7 |
| **A third of the relays' round trip** (892855dd) | 155 | 247 | 2,104; 4,889 | 71 | Not counted |

The first row's nodes hadn't finished their rehearsals, and the last row's had no ahead-of-time cache, so the gain of the pace by itself is uncertain.
The simulation had said that the relays could go. Without them a ledger leader hears from every node, and its commits took 67 ms in place of 5.

A fixed 10 ms is best here, but adds 158 ms on a quick network. So the pace now follows the pings that the relays get anyway, from 3 ms to 10. It can't tell distance from queues, so relays between far regions take the long pace too.

The last row was audited. It added **358 / 1,098, where the floor just before added 248 / 503**: 1.44 times at the median, which meets the aim in this one pair. Its load began 65 s after the nodes started.
A zone of 21 lost power at second 68. All 2.27 million checkouts were accepted, the slowest took 13.7 s, and the audit was clean.

## 970 machines: not run

This run wasn't made, so it is unknown whether a cold cluster of that size still [misses the minute](bugs/cold-cluster-misses-the-minute.md). That bug stays open, and 201 nodes are the most that 0.5 has run on.
