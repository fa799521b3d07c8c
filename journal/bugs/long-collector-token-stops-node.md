# A long token for the collector of spans kept a node from starting

**Found by** a model-run test of 0.7.0 on real processes.

**How it showed.** With a bearer token of 4,000 characters in `OTEL_EXPORTER_OTLP_HEADERS`, the node stopped as it started.

**Cause.** The pattern that checks a header repeats a choice for each character, and Java's matcher takes a frame of the stack for each repeat.

**Fix.** The repeat is possessive, so the matcher loops.

**Test.** `SpanExportTest.aHeaderMayHoldALongToken`, with 60,000 characters.
