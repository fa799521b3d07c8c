# Moving leaders off a starved machine

**Not kept.** Two designs were built, and neither showed a gain that outweighed its losses. They are 4822edd3 and b31f3584.

**Problem.** On [separate machines](release-on-separate-machines.md), the host of one virtual machine often withheld half of its CPUs, for 20 s to many minutes. That machine's leaders then set the tail of all checkouts.
In one opening, a machine lost 3.6 of its 8 cores, and 4.8% of the burst was never accepted. [The check for a slow CPU](slow-nodes.md) takes such a node for overloaded, since it uses as much CPU as its peers.

The kernel counts that time as *stolen*, so it needn't be guessed.

| Design | A node gives up its leaders if |
| --- | --- |
| 1. Stolen time | For each second of work, its host withholds 400 ms more than twice what its peers' hosts do |
| 2. With room | That holds, and its usual peer would still be idle a sixth of the time after taking an equal share of its work |

Both passed the simulation, where a starved node led nothing after about 5 s.

## The runs

The builds took turns on the same machines. **No audit was awaited,** so these runs say nothing of correctness. *Submit* is the median of each second's p99, in ms.
*Refusals* are per 100 offered, and include repeats. The hosts of the load and the gateways were starved too, for most seconds of most runs.

| Design 1, on 110 s of `sale.json` | Accepted with it, % | Without | Submit with it | Without |
| --- | --- | --- | --- | --- |
| 3 × 4 at 25,000 | 100; 99.9; 90.2 | 99.9; 90.7; 92.8 | 237; 379; 441 | 249; 474; 530 |
| 3 × 4 at 16,000 | 77.9; 98.9; 98.3 | 98.5; 100; 97.4 | 409; 339; 387 | 507; 259; 506 |
| 12 × 4 at 60,000 | 99.6; 94.4; 94.9 | 99.8; 99.7; 96.9 | 305; 864; 567 | 422; 430; 735 |

It accepted fewer in six pairs of nine, which its revert miscounts as seven. A node has only a few leaders, so we think that each one that moves overloads some other node. The first run of each row had 17 s less to warm up.

Then one whole opening on 6 × 8, where the peers had two or three idle cores, looked like a clear win. In both runs a machine lost 3.6 or 3.7 cores during the burst.

| Design 1, in the opening | Refusals with it | Without | Submit with it | Without |
| --- | --- | --- | --- | --- |
| The burst | 0.1 | 19.9 | 172 | 1,057 |
| The plateau | 0.1 | 0.7 | 111 | 542 |
| A zone down | 2.7 | 0.4 | 180 | 113 |
| It returns | 0 | 0 | 89 | 136 |

So we built design 2, and ran the first 150 s of the opening on two clusters with empty books.

| Design 2 | Refusals with it | Without | Submit with it | Without |
| --- | --- | --- | --- | --- |
| 6 × 8, the burst | 11.7; 43.1; 0; 0.2 | 0.5; 32.9; 0; 2.3 | 292; 1,363; 66; 252 | 231; 1,085; 103; 525 |
| 6 × 8, the plateau | 0.5; 33.0; 0; 0 | 0; 22.9; 0; 0 | 120; 1,204; 39; 76 | 86; 1,020; 65; 124 |
| 12 × 4 at 60,000 | 0.3; 1.7 | 1.0; 0 | 182; 375 | 248; 110 |

It was better in three pairs, and worse in three.

## Wrong guesses

- **One pair of runs proved nothing.** Later, the unchanged build refused 0.5% of a burst beside a machine that lost 3.6 cores, and not 19.9%. In that run, the existing checks moved leaders twice.
- **We took one starved machine for the usual case.** Often two or three of six were starved at once, and others half a minute later. A starved machine also stays a follower, which a commit may need.
- **We judged room at the wrong moment.** Peers have room before a burst, so a node can leave them short for it.

What is left to try is to move one leader at a time, by each node's measured idle time. That needs smaller shards, which [cost CPU](reactors-and-shards.md).
