# stray-500-swamps-steady-receiver

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A receiver took 100 ms for each request, one at a time, and answered every tenth with 500. After a burst of 900 events about 668 requests timed out. Under 0.3.0 none did.

**Cause.** The first fix of [steady-receiver-is-swamped](steady-receiver-is-swamped.md) widened the window after any failure, a prompt one too.

**Fix and cost** are in that file.

**Test.** `WebhookDeliveryTest.promptFailuresWidenNoWindow`. A first one, with a receiver that failed every tenth request, passed without the fix too.
