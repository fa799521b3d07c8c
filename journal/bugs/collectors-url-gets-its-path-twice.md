# A collector's URL that ended in `/v1/traces` got that path twice

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Vendors give the whole URL. With it, every export got 404.

**Cause and fix.** The path was always added. `Collector.of` now takes it off first. That costs nothing.

**Test.** `SpanExportTest.theUrlMayHaveThePath`.
