# A refusal must be cheap

**Problem.** A client whose checkout is refused tries once more. So at twice its capacity, a cluster refuses about three requests for each that it accepts.
To complete 90% of its capacity then, a refusal may cost only about 3.5% of a checkout.

In a profile of `overload.json` at a base of 13,000 (3c02360a), the exception, the problem's JSON and its counters took 3.5 us for each accepted checkout, of 228.
We had expected them to be the larger part of a refusal. But HTTP, the route and the key cost it more, and [admission](admission.md) itself took 0.5 us.

| Option | Outcome |
| --- | --- |
| **Make every request's start cheaper:** [HTTP/2](http.md#frames-and-hpack-on-byte-arrays), [the route and the key](json.md) | Those stages fell from 52 to 17 us a checkout, though only the first run was overloaded |
| **Return without an exception, and send a ready answer** | It saves at most those 3.5 us. It wasn't measured alone |
| Refuse before the key is checked | Not built. The contract wants 401 first, and the check is now one comparison |
| Reset the stream, or stop reading the socket | Not built. The contract wants 429 with `Retry-After`, and reads of open checkouts share the connection |
| Look for a repeat before refusing | Not built. It needs the shard's leader, and refusing there is what [collapsed before](admission.md#the-nodes-own-overload). A 429 speaks only of its own request |

## Measured

On three one-core nodes (5ac1a07d), a ramp of `sale.json` found the capacity, and `overload.json` then offered twice that for 25 s. Declines leave 88.9% of accepted checkouts to complete, and the share allows for that.
Every audit was clean. No earlier build was run in this way.

| Capacity | Completed a second | Share of capacity | Submit and read p99, ms | Last refusal after the load fell, s | The time that the CPUs waited for the host: ramp, overload, s |
| --- | --- | --- | --- | --- | --- |
| 10,400 | 10,713 | 116% | 268, 397 | 2 | 207, 13 |
| 17,333 | 14,049 | 91% | 287, 494 | 5 | 12, 0.4 |
| 20,533 | 15,603 | **85%** | 219, 302 | 5 | 0.6, 0.3 |

**The aim of 90% was missed by five points** in the only pair whose ramp had a quiet host. The other two ramps found too low a capacity. From 5 s after the load fell, all three runs accepted every checkout,
though the first still had a submit's p99 at 125 ms, where the limit is 100.

In the last run the nodes were 93 to 96% busy, so about a third of the loss is idle time: intake swings, since two thirds of a checkout's cost come a second after it is let in.
The rest is, by our estimate, some 5 us for each refusal. Its share grows whenever a checkout gets cheaper.

That explanation of the idle time was wrong. [Once followers applied in spare time](calls-and-rounds.md), the nodes were 99% busy, and a run met the aim.

## Real orders

Past their capacity, real orders seemed to fall to 34 to 53% of it. That was probably a misreading: a ramp's `refused` counts each checkout that was refused once, and many get in on their second try.
In two further ramps that reading gave about 40%, while the nodes really accepted about 75 to 80% of their capacity at twice the load. The collector's log showed no trouble, and the profile no cost of handshakes that stood out.

These runs are `overload.json` with the `client` of `sale-real.json`, unless they say otherwise. Each had three one-core nodes, a second cluster on its machine, and a clean audit.

| Base | Completed, of what the base would complete | After the load fell | The time that the CPUs waited for the host |
| --- | --- | --- | --- |
| 16,500 plain orders, from a ramp that [refused early](admission.md#large-batches-are-no-queue) | 136% | Passes | 0.7 s |
| 11,400, from a ramp on that machine | 117% | Passes | 0.7 s |
| 14,000, with the larger room, on another machine that had no ramp | **72%** | All accepted after 5 s, but a submit's p99 was **239 ms** | 1.2 s |

In a profile, an accepted real order took 302 us beside four refusals, which we estimate at 7 us each. About 40 us go on releasing its funds 15 s later. A ramp has yet to pay much of that, so it overstates what the nodes can keep up.
Two small costs were cut. Huffman codes are decoded in pairs, which takes 210 ns for a path in a loop, where it took 315. A line of the index's filter is read in one access and not eight, whose gain wasn't measured.

## Tests

The suite `flood` checks that a refused order is never saved, and that reads go on. Five other suites missed that planted bug in four seeds each.
