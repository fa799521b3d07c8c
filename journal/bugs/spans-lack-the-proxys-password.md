# Spans lacked the proxy's password

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Behind a proxy with a password, webhooks arrived and every export of spans got 407. The log named no status.

**Cause.** OpenTelemetry's exporter had an HTTP client of its own, which found the proxy but had no way to its login.

**Fix.** The library only encodes the spans. The node's own client sends them, as it does webhooks, and the log names each new status.
The exporter's sender can be replaced too, but its answers have no headers, and [`Retry-After` is needed](refused-batch-blocks-later-spans.md). The encoder is in a package that the library calls internal, so an upgrade of it may need a change here.

**Cost.** One more thread on a node that exports spans. Behind a proxy, a collector at an `http` URL now needs `CONNECT`.

**Test.** `ProxiesTest.aNameThatOnlyTheProxyKnowsIsReached` covers that client, and `SpanExportIT` its use for spans.
