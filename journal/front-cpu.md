# What a front reactor's CPU can still give

**Problem.** [Fronts](fronts-and-background.md) had moved work and removed none. The aim was to take half off all that a front reactor and the JVM do for a checkout.

**Result: missed.** The changes to the code take about 7 µs off the 120 that these stages cost a realistic order, and a lower priority for the compiler takes 13 more off a full node in its first minutes.

## Method

The machine was a virtual AMD EPYC whose other 24 vCPUs ran builds and tests, and its speed moved by a third between runs. So most trials ran **inside one run**: of three nodes, one had the change and one was the control.
The third reads the settlement feed, and is no fair control. Each run is `sale-real.json` on three one-core nodes, cut to 50 s and profiled from second 30, without an audit. Figures are µs for an accepted checkout, scaled to three nodes.
A stage of 20 µs varies by about 1 between two like nodes.

## Where it went

This is 7fee2846, saturated at 13,000 a second, with a clean audit. It allocated 129 KB for a checkout, of which 45 were in the first five rows.

| Stage | µs | Of which |
| --- | --- | --- |
| API, route and key | 21.3 | Reading and screening an order 10, and three views of it 6 |
| Sockets | 13.9 | The kernel 12 |
| HTTP/2, and gateways' JSON | 14.6 | Finding a waiting call 1.9. Parsing answers takes 3 more, in another stage |
| TLS | 9.5 | BoringSSL 4.3, and its copies and allocation 1.4 |
| Forwarding | 8.3 | The router's sweep 1.7 |
| Reconciliation and search | 5.7 | 11 on the node that reads the feed, and 3 on the others |
| Compiler | 13.3 | 20 to 35 in other runs |
| Collector | 10.8 | |
| The shards | 123 | |

At 8,000 a second, sockets cost 35 and TLS 19, since each tick reads every connection that has an answer.

## What stays

| Change | Its own gain, in two runs with the nodes exchanged |
| --- | --- |
| An order is screened from the texts that were read, and a whole UUID skips the patterns for card numbers (f5032bff) | Submitting took 10.0 and 9.0, beside 13.4 and 13.9. Screening alone took 0.3, beside 1.2 and 1.4 |
| A waiting HTTP/2 call is a row in a ring, and the rows of one read are loaded together (83ce1c3c) | Finding a call took 1.4 and 1.7, beside 2.4 and 2.7. We expected shorter pauses too, and at 11,000 a second none showed |
| Huffman decoding lost its table of pairs, in the same commit | 0.9 and 0.8, beside 1.8 and 1.5. The table's 16 KB were out of the cache at every tick, so the faster code was slower |
| A woken call stays out of the map of streams, and an exchange notes what its answer needs (a475a25e) | Finding a call took 0.8 to 1.3, beside 1.4 to 1.6. The rest is within the noise |
| A tick sends its answers before it reads (6e9857f5), so they carry the acknowledgements | On two-core nodes at 25,000, one run: sockets took 24.6 beside 26.9, and a node sent 30.4 segments in a tick beside 34.6 |
| The compiler's thresholds are low on every node, and not only on small ones (0387e5e5) | On one core, one run: 1.5% of the samples were in unoptimized code, beside 3.2%. It wasn't measured on a larger node |

**After a whole rehearsal, the optimizing compiler has the lowest priority** on a node of up to four cores (7045da05). We had tried to make it compile less, and its work turned out to be nearly worthless while a node is full.

| On an overloaded node, beside `nice` 5 | Compiler, µs | Samples in unoptimized code |
| --- | --- | --- |
| `nice` 15 | 12.8, beside 17.0 | 1.6%, beside 1.4% |
| **`nice` 19** | 8.3, beside 21.4 | 2.4%, beside 1.8% |

The risk is code that the rehearsal lacks, such as TLS. A step to 10,000 a second with TLS refused nothing either way, and the median second's p99 for a submit was 81 ms, beside 73 (one pair).
A node whose rehearsal was cut short keeps the old priority. One that has run for long gains nothing.

**The young space may now shrink** (0387e5e5). With about 700 MB live, its fixed 1,248 MB left a pause no room to copy into, and nodes that had lost a zone made full collections.
A test program with that much live and bursts of survivors failed to evacuate 12 times before and twice after, and with 1,000 MB, 28 and 17 times. It made no full collection either way.
Marking now starts at 33% of the heap. At 25% the feed's reader was always above it, and marked every 7 s.

## What failed

| Trial | Result |
| --- | --- |
| Reading a number a word at a time, with no loop (a33319a2, reverted) | We expected to spare wrong guesses of the loop's end. It took 9.5 and 10.9, beside the loop's 8.2 and 8.5 |
| Reading many gateway sockets at every second tick (6c968ff1, reverted) | A node sent 26.4 segments in a tick beside 30.4, with no less CPU, and a checkout would wait 3 ms more. It may pay where a segment costs more |
| Counting a feed row's cells and keeping its amount as it is parsed (abe6fdcf, reverted) | 5.6 beside 5.8 |
| An inlining depth of 12, or of 15 with smaller callees; or of 9 with larger ones | At most 2% off the work, within the noise. The last took 31 of compiling beside 22 |
| The JVM's usual inlining | Applying took about 8% less, and the compiler 73 beside 34 to 40 |
| No speculation in the compiler, so that it never compiles twice | 17 of compiling beside 27, and **14% more work** |
| No optimizations of loops | Nothing, in work or in compiling |
| Prefetching further ahead of allocation, and for writing | Nothing |
| The serial collector, for its cheaper barriers | Nothing |
| No concurrent refinement in G1 | 5.9 of collection beside 7.3, in one run. It needs a diagnostic option |
| Netty's pooled allocator; huge pages for `malloc` | Nothing. The heap and the code cache had huge pages already |

## The whole

These are audited ramps of `sale-real.json` on three one-core nodes, in the order in which they ran. Every audit was clean. The newer builds also have that day's work on the shards, so their gain is not this page's alone.

| Build | Capacity, a second | Within 100 ms at p99 |
| --- | --- | --- |
| 7fee2846 | 11,500 | None |
| With the first changes (about abe6fdcf) | 16,500 | 10,167 |
| 7fee2846 | 13,167 | None |
| All changes | 16,317 | 8,617 |
| All but the compiler's priority | 15,583 | 8,250 |
| All changes | 16,683 | 7,150 |
| 0.6.0 | 13,167 | 7,167 |
| All but the compiler's priority | 15,950 | 9,350 |
| 7045da05 | 15,217 | 10,817 |
| 7fee2846 | 16,833 | 9,833 |
| 7045da05 | 18,200 | 10,200 |

**The aim of 25,000 is missed by over a quarter, and these ramps don't size the gain.** The ranges overlap, and the last pair differs by 8%. The load of the machine's other CPUs wasn't the same from run to run.
The compiler's priority won both of its pairs by 5% in capacity, and lost one of them in the rate within 100 ms.

Without an audit, `sale.json` at 25,000 on three two-core nodes took 202 µs, with young pauses of mostly 10 to 17 ms.

## What stands in the way

- **A connection holds 1,000 calls.** At 25,000 a second a node has 24 connections to the gateway. In each tick it gets 50 segments on them, reads about 16, and sends an acknowledgement for each read.
  Linux sends that whenever a read empties a socket after two small segments. Those acknowledgements alone took 8 µs on loopback. Only more streams on a connection or a longer tick make them fewer.
- **The kernel and BoringSSL are a quarter of the front** when it is full, and a third at 8,000 a second.
- **The rest has no item over 1 µs.** An order of 4 legs is parsed and checked in 6 µs, and each of its three views takes 2.
- **The compiler's work has a long tail.** In 43 s of a sale it made 747 compilations, 39% of them by size for a second time. No package had over 7%, and TLS, which a rehearsal lacks, had 3%.
- **One node parses the feed,** and is 6% busier for it at 25,000 a second. That is 1.2 µs a row, over a dozen passes of which none is large. Dealing the pages to all nodes would take about 3% off the busiest, and wasn't built.
