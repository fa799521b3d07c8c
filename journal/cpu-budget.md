# A checkout's CPU, up to 0.2.2

These are [speed runs](README.md#reading-older-entries) from before 0.3. [The floor](floor.md) has later profiles.

## The budget

25,000 a second on 12 cores is 480 us a checkout, and 45,000 is 265 us. The prototypes' floors add up to about 165 us: 18
for the request, 5 x 21 for the gateway, and 3 x 14 for storage. We guessed 150 us in all. The first run took 591.

| Share of CPU, `sale.json` at 25,000, *busy* | First profile | After [the first four changes](README.md#speed) |
| --- | --- | --- |
| Garbage collection | 42% | 3% |
| Applying commands on three replicas, with history, index and building gateway requests | 17% | 28% |
| Reading HTTP and handling what it brings | 8% | 13% |
| Sending and receiving on sockets, and waiting for them | not split out | 15% |
| The log's thread | 3% | 5% |
| Checkpoints and indexing | 2% | 3% |
| The compiler, still at work after 40 s | 3% | 6% |

The rest is routing, reads and JSON. No single method is above 5% now.

## What limited 0.2.2

CPU, and no one part of it. These are shares of one node's samples in `sale.json` at 50,000 in [a fast hour](inlining.md), where the cores are 89% busy and the p99 is 137 ms:

| | |
| --- | --- |
| Applying commands, with the ledger's 7% and building gateway requests | 28% |
| Reading HTTP, and handling what it brings | 13% |
| Writing to sockets | 12% |
| Answering reads: the index and the history file, then JSON | 11% |
| The log's thread, checkpoints and indexing | 6% |
| The collector | 3% |

The largest single methods are the two socket writes, at 7% and 5%, and RocksDB's look-up at 4.5%. The collector pauses each node for 18 ms
every 0.7 s there, to copy about 300,000 objects, and a checkout that meets two or three pauses makes the p99.

## Not built then

- **Sending captures before the authorization's outcome commits.** One round of five, but a cancel would then have to
  resolve captures that the log never opened. [0.3 does it](overlapped-commits.md).
- **Answering for final checkouts from any replica**, and JDK 25's ahead-of-time cache.
