# brief-500s-swamp-steady-receiver

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A receiver that takes 100 ms for each request answered 500 for 6 s during a burst. 735 requests then timed out. Under 0.3.0 none did.

**Cause.** After [stray-500-swamps-steady-receiver](stray-500-swamps-steady-receiver.md), eight prompt failures in a row still widened the window.

**Fix.** Only a timeout does.

**Cost.** Among failures, the first event that hangs delays the next by 15 s.

**Test.** `WebhookDeliveryTest.promptFailuresWidenNoWindow`.
