# brief-500s-swamp-steady-receiver

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A receiver that takes 100 ms for each request answered 500 for 6 s during a burst. 735 requests then timed out. Under 0.3.0 none did.

**Cause.** [Retries had a window of their own](hanging-events-hold-up-the-rest.md), so twice as many requests queued, and timed out. That widened the window further.

**Fix.** Both kinds share the 32 again, and retries get half at most. We first blamed only the widening after eight prompt failures. That is gone too, but the script still failed without it.

**Cost.** Among failures, the first event that hangs delays the next by 15 s.

**Test.** `WebhookDeliveryTest.promptFailuresWidenNoWindow`.
