# Fewer objects for each open call

These are [speed runs](README.md#reading-older-entries) from before 0.3.

## One array for a call, and a warm node sooner

The changes are e1e07db to b0450a5.

On a slow day of the host, the sale at 25,000 missed by a wide margin, and each pause took 35 to 40 ms. The collector's log and a
class histogram gave the price: 170 to 250 ns for each object that survives, whatever its size. An open gateway call was a
dozen of them. And the optimising compiler still took 1.5 of the 12 cores as the measured window began.

Single runs of 52 s at 25,000, *busy*, with 38 to 120 s stolen in the first three:

| | Added p50 / p99 | Median pause |
| --- | --- | --- |
| Before (208facb) | 156 / 2,497; 209 / 2,544; 154 / 1,803 | 35-40 ms |
| Before, with less inlining | 150 / 369 | not read |
| Before, with the compiler at a low priority | 143 / 1,819 | not read |
| Before, with no speculative traps | 193 / 1,387, and 6% more CPU | not read |
| A call as one array; orders decoded on demand; a door that allows for stalls | 139 / 294; 51 / 130 | 28; 19 ms |
| The same with less inlining | 106 / 263; 127 / 385 | 24-25 ms |
| The same with lanes pinned to cores | 93 / 2,159 | not read |
| Pinned, and the compiler at a low priority | 1,017 / 3,947: it never got to run | not read |

A p99 of seconds means that over 1% were refused and sent again ([admission](admission.md#a-stall-is-not-overload)).
With less inlining the compiler is done after about 15 s, not 30. The evidence for it is thin, as it was [before](stalls.md), and [it has a cost](inlining.md).

The next day the host was much faster, and the same code gave 14 / 39 ms, with pauses of 12 ms. **The host's speed changes more
from day to day than any one of these steps did**, so only runs made in turn can be compared.

Decoding orders on demand, reading a long history record in growing steps (the 64 KB read was 7.9% of all allocation) and trimming the feed's
pages weren't timed apart.

We had planned flat arrays for open calls. One byte array for each call left two objects of its own, plus four in the HTTP client
while it is in flight, and kept the code ordinary.

## Two objects fewer for a waiting call

The change is ff55125.

A class histogram under the sale had 22,000 each of four classes that a waiting HTTP call kept, beside its two in the driver. A call is now its own
HTTP/2 stream, and the node's halt on an exception belongs to the client, not to a wrapper for each call. The sale at 30,000, cut to 65 s, in turn:

| | Median pause of the middle node, ms | Added p50 | Added p99 | CPU a checkout, us | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| Before (1e8ae2c) | 25.0, 15.5, 13.9 | 98, 68, 46 | 253, 158, 107 | 369, 385, 391 | 62, 27, 3 |
| After | 13.9, 12.5, 12.9 | 87, 49, 43 | 219, 119, 94 | 367, 382, 395 | 28, 1, 2 |

The old code lost more to the host in every pair, so only the last pair is fair: pauses about a tenth shorter. We had expected a fifth, from the count of objects.
Whole runs at 35,000, in turn, added 204, 211 and 139 ms at p99 for 0.2.0 (6, 8 and 5 s stolen), and 121, 185 and 107 for 0.2.1 (2, 8 and 3), for the same CPU.
The new code won each pair, but the ranges overlap.

We also profiled allocation, hoping for fewer pauses. It is as flat as the CPU: no site is above 4.3%. The node that reads the settlement feed collects
half as often again as the others, and the feed's parsing and slicing are about a fifth of what it allocates. We changed nothing there.
