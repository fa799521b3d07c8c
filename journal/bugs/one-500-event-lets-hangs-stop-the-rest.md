# one-500-event-lets-hangs-stop-the-rest

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A receiver always answered three events with a prompt 500. After ten quiet seconds three others hung, and a good event behind them got its first try 30 s later.

**Cause.** The retries alone made eight failures in a row, so the shard sent one request at a time. Their answers also overtook each request that hung, so no timeout let first tries go on beside it.

**Fix and cost** are those of [slow-500s-hold-up-the-rest](slow-500s-hold-up-the-rest.md).

**Test.** `WebhookDeliveryTest.aFewEventsThatHangAmongRetriesThatFailHoldUpNoNewOne`.
