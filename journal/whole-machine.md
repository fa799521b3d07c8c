# A rate that one machine can't time

These are [drills](README.md#reading-older-entries) from before 0.3.

## 0.2.1 looked slower

6 nodes of 4 cores at 55,000 for 20 s, one after another. All were accepted each time.

| | Added p50 / p99, ms | Gateway and load, of 8 cores | Generator's lag, ms | Stolen, s |
| --- | --- | --- | --- | --- |
| 356dcff | 1,962 / 8,229 | 7.4 | 39 | 27 |
| 0.1.0, whose tools run on G1 | 71 / 260 | 7.0 | 173 | 13 |
| 356dcff again | 968 / 2,118 | 7.5 | 39 | 33 |
| 0d5d469, with its tools on G1 | 268 / 2,049 | 7.0 | 302 | 99 |

The nodes used 2.8 to 2.9 of their 4 cores in all four, and the tools were nearly full, so we suspected the gateway, which costs more on ZGC.
3 nodes of 7 cores accepted 39% of 70,000 in their worst window, against 96.9% before; that pair wasn't run in turn.
[Crossing the versions](#nodes-and-tools-crossed) came later.

## Nodes and tools crossed

6 nodes of 4 cores at 55,000 again, with the gateway and the load on the other 8, one after another:

| Nodes | Tools | Accepted | Added p50 / p99, ms | Generator's lag, ms | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 0.2.1 | 0.1.0 | 99.6% | 296 / 2,349 | 321 | 119 |
| 0.1.0 | 0.2.1 | 67.3% | 6,136 / 19,350 | 127 | 97 |
| 0.1.0 | 0.1.0 | 100% | 199 / 1,129 | 687 | 38 |

With the same new tools, the new nodes have always accepted all, and the old ones collapsed. With the old tools, both added over a second, and the generator itself was late.
So these runs show no slower node, and the machine can't time this rate: the earlier 260 ms for 0.1.0 didn't come back. One run each, on a busy host. The manual no longer gives whole-machine figures.
