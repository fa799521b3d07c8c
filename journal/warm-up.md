# Warming a small node up

These are [drills](README.md#reading-older-entries) from before 0.3.

## Cold JVMs were the cause, more than copies

CPU by thread showed the optimizing compiler taking 47% of a one-core node, 25 s into a sale. So [the first curve](cluster-sizes.md#3-to-24-processes-with-a-core-each) measured
warm-up, and [the first "70% load"](reshaping.md#the-first-runs) was an overload before any node joined (`16e8cca`+: 66% accepted in the first window).
Four clusters of 3 one-core nodes, side by side, were taken to 5,400 a second in 5 s (`874949c`):

| JVM options | Refusals in successive 10 s | Compiler's share | Lane's share |
| --- | --- | --- | --- |
| Default | 141, 96, 11, 0, 0, 3, 1, 0 | 30% | 51% |
| Inline level 6, small code 1000, hot size 120 (chosen, `5e7612f`) | 49, 4, 0, 0, 0, 0, 1, 0 | 10% | 62% |
| Level 4, 500, 50, fewer loop passes | 14, 2, 0, 0, 2, 3, 0, 1 | 4% | 68% |
| No optimizing compiler | 4, 8, 11, 1, 6, 17, 23, 7 | | 84% |

Larger nodes keep the default. On four cores the options helped a rolling restart (added p99 150 ms against 1,369), but
a steady 22,000 had 62 / 145 ms at p50 / p99 against 50 / 120 (`af03d8c`+).

## The compiler's priority (0.2.2)

[The quiet day's tuning](quiet-day.md) had slowed the warm-up under load, and so made small nodes refuse checkouts while they were [reshaped](reshaping.md#three-reasons-for-refusals-022).

At nice 5 the compiler still took a fifth of the core a minute in. Four clusters ran side by side, on the ramp of `reshape`:

| Compiler | Its share from 15 to 61 s | Refusals per 100 in the worst five seconds | Quiet day's added p99, ms |
| --- | --- | --- | --- |
| Nice 5 and early thresholds, as 0.2.1 | 19%, 18% | 7, 28 | 12.5 |
| Nice 5, usual thresholds | 18% | 10 | 13.8 |
| Nice 0, early | 14% | 12 | 14.3 |
| Nice 0, usual | 10%, 9% | 0, 5 | **15.1** |
| As 0.2.1 with inline level 4; and with no speculation or escape analysis too | 7%; 6% | 3; 27, since the lane costs 15% more | |
| Nice 5 only after 30 s, usual | 6%, 6% | 0, 0 | |
| **Nice 5 only after 30 s, early** (0f95a3e) | 9%, 7% | 0, 0 | [Unchanged](figures-0.2.2.md#overload-faults-and-a-quiet-day) |

The last two rows ran together, on a host that was about a tenth faster, with no control beside them. The quiet day needs the low priority and a cold node needs the usual one, but not at the same time.
A node that idles for its first 30 s and then meets a sale gains nothing. One move at once wasn't needed, and would slow the repair of a dead node's replicas, so it stays at two.
