# hanging-events-hold-up-the-rest

**Found by** a model's reading of the code, while it fixed [failing-events-hold-up-the-rest](failing-events-hold-up-the-rest.md).

**How it showed.** In simulation, a receiver leaves a run of events unanswered. A good event behind them waited 15 s for each, beyond the first 32. Nothing is lost.

**Cause.** After eight failures in a row, a shard sent one request at a time. And retries shared their connections with new events, so enough events that hang took them all.

**Fix.** Retries get half of the window at most, and their own 128 connections. Once a request has timed out, new events go on at ten a second, up to 128 in flight for a shard.
We first kept the usual window of 32 for them, which left a run of 200 waiting for over a minute.

**What stays open, and why no fix exists.** A receiver has 15 s to answer, so an event that hangs holds a connection for that long, and can't be told beforehand from a good one.
With any limit on connections, a run of that many delays the next event. Without a limit, a stuck receiver would take every socket of the node, and stop payments.
So 32 first tries in a row that hang on one shard still delay the next by up to 15 s, and each further 128 by as much again.

**What failed in 0.8.** We let new events go on at ten a second once a full window had had no answer for a second, without waiting for the first timeout (8ac80e73c).
Until then, a receiver that only pauses looks just the same. One simulated run of each, with one shard:

| Receiver | As it is | Sending on |
| --- | --- | --- |
| Forty events hang, and a good one follows | It waits for their timeout | It arrives within 3 s |
| It pauses for 8 s, and then takes 200 ms for each of 500 events | 500 requests, and none times out | 925 requests, and 425 time out |

The second receiver does nothing wrong, and the first breaks the rule of 15 s. So the change was taken out.

**Cost.** A receiver that hangs on everything gets up to 129 connections from each shard, where it got one.

**Test.** In `WebhookDeliveryTest`: `eventsThatFailHoldUpNoNewOne` and `retriesThatHangTakeNoRoomFromNewEvents`. `moreEventsThatHangThanThereAreConnectionsHoldUpNoNewOne` is expected to fail.
