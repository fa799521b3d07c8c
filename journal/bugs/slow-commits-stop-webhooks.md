# slow-commits-stop-webhooks

**Found by** a model-run test of load, from reading the code.

**How it showed.** In simulation, a busy shard whose commits took 300 ms all but stopped sending webhooks.

**Cause.** Deliveries took no step while the oldest uncommitted batch was over 100 ms old, which on such a shard is always.

**Fix.** They go at `BackgroundPace`, as the leader's other duties do: a step each 100 ms at least.

**Cost.** Such a shard does some more work while it is slow.

**Test.** `WebhookDeliveryTest.deliveriesGoOnWhileCommitsAreSlow`.
