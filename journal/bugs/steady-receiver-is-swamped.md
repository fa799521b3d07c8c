# steady-receiver-is-swamped

**Found by** a model-run test of the fixes to webhooks.

**How it showed.** A receiver took 70 ms for each request, one at a time. After a burst of 900 events on four shards, over 600 requests timed out. Under 0.3.0 none did.

**Cause.** [The fix for events that hang](hanging-events-hold-up-the-rest.md) let a full window grow to 128, even while every answer came in time.

**Fix.** It grows only once a request has timed out. [Growing after any failure](stray-500-swamps-steady-receiver.md) was too early. Going by a silence of a second wouldn't do: a receiver that answers in order is silent to each shard for most of its queue.

**Cost.** The first 32 events that hang delay the next by up to 15 s.

**Test.** `SlowReceiverTest.oneThatAnswersEveryWindowInTimeGetsNoRepeats`.
