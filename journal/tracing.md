# Tracing a checkout

**Problem.** A checkout waits at some twenty places on up to four machines. The histograms on `/metrics` time each step alone, so they can't say where the slow checkouts waited, and they miss the hops between nodes.

| Question | Options | Chosen because |
| --- | --- | --- |
| Which checkouts | One in 64 by a hash of the id; **those whose `traceparent` is sampled** | A hash needs nothing passed on, but it picks checkouts that the caller's own tracing hasn't, and costs the ledger a hash for each entry |
| How the context travels | In a read after the write, as the log's `trace_id` does; in the state; **in front of the command** | The read arrives after the first commit and the authorization. The leader takes the prefix off, so the log is the same with and without it. A new leader therefore knows nothing of a trace |
| Who makes spans | OpenTelemetry's SDK; **`Tracer`, with the library only exporting** | Node code may take its time and randomness only from its loop, or the simulation couldn't run it |
| How `bench` gets them | As a collector; **by asking each node once a second** | `load` then works against any running cluster, and each question also places the node's clock |
| The gateway's part | Four one-way hops; **one sum** | Its record says how long it worked, so no third clock is needed |
| The tail | Each hop's p99; **the mean of the slowest 2%** | Means add up to the whole |

## Measured

One run of `sale.json`, shortened to 20 s, at 5,000 a second on three cold nodes of a busy machine: the hops of 541 traced checkouts added up to a mean of 36.8 ms, and to 96.3 for the slowest 2%.
The audit's own figures, from its larger sample and with compensated checkouts, were 30.5 at p50 and 96.6 at p99.

**Not measured.** What tracing 1% costs in CPU, and how well clocks are placed between real machines. A node's clock is placed once for a whole run, so drift moves time between neighbouring hops.

Only a call's first request has a span. So if a capture is answered as pending, or has to be looked up, the rest of its time counts as waiting for commit 2, and the gateway's hop can be negative.

At first a checkout's span never ended if its leader changed, and the spans under it had no parent. One run in ten of `SpanExportIT` showed that.

The suite `traced` finds a context that reaches the log. It didn't find, in 8 seeds, a planted bug that loses the answers of traced writes, since its clients repeat those untraced. `TracingTest` has to catch that.
