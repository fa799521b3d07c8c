# failing-events-hold-up-the-rest

**Found by** a model-run test of the clients.

**How it showed.** A receiver answered 500 to one type of event. After 200 of those, good events didn't arrive in 90 s. By the code, one failing event also put off another's first retry for up to 30 s.

**Cause.** Eight failures in a row counted as a dead receiver, and paused the whole shard for up to 30 s between single requests. New events queued behind the failing ones. All retries shared one pause.

**Fix.** A dead receiver can't be told from a run of events that it can't handle, except by trying the next event. So such a run pauses only retries, and new events get their
first try, one at a time. Only a 429 or no connection, which can't be about the event, pauses everything. Up to 256 failing events have a timer each, until their pause
reaches 30 s. New events, those retries and the backlog take turns.

Passing over the types that fail was considered and dropped: a handler may as well fail for one seller.

**Cost.** A receiver that fails everything gets each event once. If its status isn't 429, 502, 503 or 504, it also gets up to ten retries a second from each shard.
Events that hang are [another bug](hanging-events-hold-up-the-rest.md).

**Test.** In `WebhookDeliveryTest`: `eventsThatFailHoldUpNoNewOne`, `aFirstRetryComesAfterASecondWhateverElseFails` and `anUnavailableReceiverGetsFewRetriesAndMissesNothing`.
