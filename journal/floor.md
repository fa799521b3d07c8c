# Against the floor, on separate machines

**Problem.** Every figure of 0.2.2 came from one machine, where packets are nearly free and three replicas share a
disk. The floor is a small program that makes only a checkout's network calls and synced writes. It isn't part of this
repository. The gap to it is what the design and the code cost.

**Method.** [The figures of 0.3.0](figures-0.3.0.md#separate-machines) have the method and the final series. This page has the runs on the way there,
one each, on virtual machines of four cores. CPU counts all replicas, and leaves out the tunnel that carries these machines' packets.

| Servers | Offered a second | Program | Accepted | Added p50 / p99, ms | CPU for each offered, us |
| --- | --- | --- | --- | --- | --- |
| 3 | 5,000 | The floor | 100% | 27 / 49 | 310 |
| | | 0.2.2 | | not timed | 743 |
| | | 4ab505f | | 91 / 155 | 747 |
| 3 | 25,000 | The floor | 100% | 136 / 314 | 94 |
| | | 0.2.2, a short run | 80% | not timed | 188 |
| | | 4ab505f | 72% | 984 / 3,900 | 212 |
| 24 | 100,000 | The floor | 100% | 161 / 272 | 106 |
| | | 0.2.2 | 99.5% | not timed | 336 |
| | | 4ab505f | 82% | not timed | 410 |
| | | 7e515db | 100% | not timed | 394 |

The runs on 24 machines ended before their audits did, so they show cost and nothing about correctness.

**The goal is missed.** [Fewer commits](overlapped-commits.md) and [fewer packets](packets.md) saved time but no CPU: on 24 machines the segments for a
checkout fell from 20 to 13, and CPU rose by 17% over 0.2.2. [Less work behind the commit](behind-the-commit.md) came after that,
and its page also sets the two profiles side by side. The row at 82% is [a fault that these runs found](slow-nodes.md#a-cascade-on-busy-machines).

**The roofline.** A server has four cores, and under load the tunnel takes about 1.5 of them, whichever program runs. No run kept more than
3.4 busy, and the hosts stole more time from the busier ones. That leaves at most 1.9 cores, or 230 us a checkout at 25,000 on three machines, with no slack for a
queue to drain. The floor needs 93, and the product about 280 for each that it accepts.

## Where the CPU goes

Shares of async-profiler's samples on three machines at 20,000, with 673b1aa.

| | % | | % |
| --- | --- | --- | --- |
| Making gateway calls | 13.9 | Sockets | 6.7 |
| Followers applying checkouts and entries | 13.9 | History and checkpoints | 5.5 |
| Requests and HTTP/2 frames | 10.6 | Collection | 5.1 |
| Consensus and routing | 9.4 | Reconciliation | 3.7 |
| Reading the gateway's answers | 8.8 | The compiler | 2.7 |
| The index | 7.4 | The log | 2.4 |
| Leaders applying | 6.9 | The outbox | 2.3 |

No part is large enough to close the gap alone. Pauses for collection take 50 to 70 ms on four cores, which by itself
uses most of the 100 ms.

## What was tried

On three machines at 25,000, from 215 us for each offered checkout with 82% accepted. One run each.

| Attempt | Result |
| --- | --- |
| Three shards of each kind, for larger batches | 187 us, but no more accepted |
| Two reactors, or three | 170 to 192 us, and 55% to 83% accepted |
| The compiler's usual inlining, at 18,000 | Worse: the compiler was starved, and checkouts were refused |
| The parallel collector, at 18,000 | The same 270 us |
| Less allocation (a5eced3) | 93 to 83 KB a checkout, and no change in CPU that the noise let through. Kept |

**The wrong guess** was to read the first two rows as gains. A refused checkout is cheap, so CPU for each *offered*
checkout falls as a setting gets worse. Only CPU for each accepted one compares, and that didn't move.

[Behind the commit](behind-the-commit.md) has the floor's own profile beside the product's, and later attempts.

[Fewer reactors and shards](reactors-and-shards.md) has the later trials. Followers that store a leader's results, and other collectors, had lost on one machine
and weren't tried again here.
