# slow-500s-hold-up-the-rest

**Found by** a model-run test of the fixes to webhooks.

**How it shows.** A handler answers 500 after 2 s, for 200 events in a row. None of the 50 good events behind them arrives in 90 s. Nothing is lost.

**Cause.** After eight failures a shard sends one request at a time, so each failing event delays the rest by its answer's time.

**It is open.** For a while, first tries went on at ten a second beside that one request. That could take a shard to 128 in flight, and was undone while looking for the cause of [brief-500s-swamp-steady-receiver](brief-500s-swamp-steady-receiver.md).
Letting them go on only up to the usual 32 hasn't been tried.

**Test.** `WebhookDeliveryTest.eventsThatFailSlowlyHoldUpNoNewOne` is expected to fail.
