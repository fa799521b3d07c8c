# A batch of spans that the collector refused blocked all later ones

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** After a short outage, the backlog got 413 from the collector's front, or 400 for its age. It was sent again every second, and no new span arrived.

**Cause.** Every failure was repeated. The OTLP specification allows that only after silence, 429, 502, 503 and 504, and asks for `Retry-After` or a growing pause with jitter.

**Fix.** `SpanExport` does that, and drops a batch after any other refusal. Two more rules were needed, since dropping alone still loses new spans:

- A backlog leaves in batches of at most two seconds' spans. Otherwise the first new spans share a batch with the old ones, and are refused with them.
- After 413, or a request that got no answer, the spans go in batches of half the size. A busy node would otherwise lose every batch to a low limit. The size grows by one with each full batch that is taken.

An answer's body isn't read, so spans that a 200 reports as rejected aren't logged. They aren't repeated either, as the specification demands.

**Cost.** The first spans after an outage can be 8 s late, where they were 1 s.

**Test.** `SpanExportTest`.
