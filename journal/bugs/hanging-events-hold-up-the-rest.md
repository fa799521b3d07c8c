# hanging-events-hold-up-the-rest

**Found by** a model's reading of the code, while it fixed [failing-events-hold-up-the-rest](failing-events-hold-up-the-rest.md).

**How it showed.** In simulation, a receiver leaves a run of events unanswered. A good event behind them waits 15 s for each, beyond the first 32. Nothing is lost.

**Cause.** After eight failures in a row, a shard sends one request at a time.

**Fix.** None yet. A receiver that hangs on everything looks the same, and each further request holds a connection for 15 s on both sides. Any limit on
connections leaves some run that delays the next event. Keeping the whole window open would shorten the delay 32 times, and give a stuck receiver up to 4,096 connections.

**Cost.** None.

**Test.** `WebhookDeliveryTest.eventsThatHangHoldUpNoNewOne`, which is expected to fail.
