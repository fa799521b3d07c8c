# The collector, and what it had to copy

These are [speed runs](README.md#reading-older-entries) from before 0.3.

A checkout waits 1.3 s for the gateway, which is just long enough to survive a young collection, and it was some fifty
objects on each of three replicas. No collector copes with that:

| Collector, *busy* | Pauses | Added p99 |
| --- | --- | --- |
| G1 with a 20 ms goal | 30-50 ms, six a second | 4,289 ms |
| Parallel | 110-140 ms, one a second | 3,115 ms |

So waiting checkouts are packed into bytes (44e58c9), then into one arena (99210a4), and recent ids are kept as hashes.
With the first of these:

| Collector | CPU a checkout | Added p50 / p99 | Pauses |
| --- | --- | --- | --- |
| G1, fixed young space, huge pages | 448 us | 66 / 186 ms | 32 ms |
| Parallel | 448 us | 54 / 204 ms | 38-54 ms, and 190 ms for a full one in a later run |
| ZGC | 514 us, cores full | 217 / 535 ms | under 1 ms |
| Generational Shenandoah, *busy* | 649 us | 2,020 / 5,227 ms | not read |

**Wrong guess:** we started on ZGC, since the limit is a p99. On four cores its concurrent work is itself the stall. It
also got no huge pages on this kernel. G1's pauses ended at 14-20 ms.
