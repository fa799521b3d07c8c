# receiver-behind-proxy-never-catches-up

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** As [slow-receiver-never-catches-up](slow-receiver-never-catches-up.md), but behind a proxy that answers 504 after 10 s. After 300 s the receiver had taken 313 of 2,388 events, and was still falling behind.

**Cause.** Only the node's own timeout narrowed the window. A 504 even passed for a sign that the receiver keeps up.

**Fix.** A 504 that took a second or more counts as no answer. After a run of them, an answer counts as slow from half of the proxy's time on.

**Cost.** Such a receiver gets its retries more slowly, as one without a proxy does.

**Test.** `SlowReceiverTest.itCatchesUpWithABurstWhileSalesGoOn`, with proxies of 5 and 10 s.
