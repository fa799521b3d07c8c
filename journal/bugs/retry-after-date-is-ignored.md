# retry-after-date-is-ignored

**Found by** a model-run test of the clients.

**How it showed.** A receiver's 429 gave its `Retry-After` as a date 20 s ahead, and the event came again within seconds.

**Cause.** Only seconds were read, from the gateway too.

**Fix.** `RetryAfter` reads both forms, for both. A date counts from the answer's own `Date`, so clocks needn't agree. Without that header, webhooks go by the node's clock,
and the gateway's calls by their usual pauses.

**Cost.** None.

**Test.** `RetryAfterTest` and `WebhookDeliveryTest.aRetryAfterMayBeADate`. The second first saw two requests, in a cluster that had just been founded. It waits for the leaders to settle, since a pause isn't stored.
