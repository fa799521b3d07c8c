# Less inlining, and old against new in turn

These are [speed runs](README.md#reading-older-entries) from before 0.3.

While [open calls](open-calls.md), [callbacks](callbacks.md) and [the feed](feed-reader.md) were worked on, the machine was having a fast hour. Runs cut to 55 s, with the tools on 14 CPUs, passed the sale at 35,000
(67 ms at p99) and 42,000 (84 ms), and `peer.json` at 60,000 (36 ms). **We took that for the new limit, and it wasn't.** Two hours later the short sale at 25,000, which had
given 14 / 39 ms, gave 44 / 92 on the same machine, and the gateway needed 3.2 cores in place of 2.4. Giving the tools 20 CPUs made no difference (41 / 91).
Full runs in turn on another machine:

| `sale.json` at 35,000 | Added p50 | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- | --- |
| Before that work (208facb) | 103, 53, 51 | 277, 157, 131 | 327, 343, 341 | 33, 4, 4 |
| After it (4d00bb1) | 58, 51, 54 | 135, 132, 130 | 350, 354, 352 | 4, 2, 4 |

So the tail is steadier, but its median is inside the old range, and a checkout takes 3% more CPU. The clear gains are elsewhere: callbacks, stalls,
failover and the [quiet day](quiet-day.md). The extra CPU is probably the inlining's, so that was run both ways too:

| `peer.json` at 45,000, in turn | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- |
| The JVM's usual inlining | 125, 114, 86 | 218, 212, 214 | 2, 14, 5 |
| **Less inlining** | 74, 65, 84 | 221, 223, 222 | 1, 1, 2 |

It costs 4% of the CPU and passed three times against one, so it stays. A node that has run for hours may be better off without it; that wasn't measured.

That code passed the sale at 25,000 three times of three (80, 81 and 75 ms), and at 30,000 once. `peer.json` passed once of three at 48,000 (126, 82 and 110 ms), and never at 60,000 (172, 141 and 144).
