# slow-500s-hold-up-the-rest

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A handler answered 500 after 2 s, for 200 events in a row. None of the 50 good events behind them arrived in 90 s. Nothing was lost.

**Cause.** After eight failures a shard sent one request at a time, so each failing event delayed the rest by its answer's time.

**Fix.** A failure that is answered in time shows that the receiver keeps up. So first tries keep the usual window of 32, and go one at a time only after a 429 or no answer.
An earlier version let them go on at ten a second beside that one request. That could take a shard to 128 in flight, and was undone while looking for the cause of [brief-500s-swamp-steady-receiver](brief-500s-swamp-steady-receiver.md).

**Cost.** A receiver that fails everything gets new events as fast as a healthy one. Events that fail slowly still take the window for as long as slow successes would.

**Test.** `WebhookDeliveryTest.eventsThatFailSlowlyHoldUpNoNewOne`.
