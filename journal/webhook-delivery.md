# Webhooks that refuse or hang

## The problem

Deliveries went out 32 at a time, and the next 32 waited for the last. So one event that a receiver always refused held
back its shard for good, and a receiver that left 1% of requests unanswered got 69 of 800 events a second: about one batch in
four waited out the 15 s timeout. The stored position was one number, so nothing could be skipped and still be owed.

## What is stored

| Option | Verdict |
| --- | --- |
| Give up after some tries, and list the event | Needs a list that grows, a call to resend, and someone to notice |
| A bounded list of failed events, holding the rest back when it is full | A receiver that refuses one type of event fills it in seconds, and the fault is back |
| A second position that trails, resending all from the first failure | Bounded, but one bad event resends the whole history on every pass |
| **Failed spans of the archive, at most 256; beyond that the closest two merge** | Chosen. Exact for a few failures, bounded for millions, and nothing is ever dropped. A merge only repeats events, which at-least-once allows |

## What may be in flight

A plain sliding window of 32 still fills with hung requests: each holds its place for 15 s, so at 1% it is full at about 210
events a second on a shard. The window therefore counts from the newest request that was *answered*, as TCP's selective
acknowledgements do, with 128 as a hard limit. A request that hangs is overtaken and stops counting.

A 400 or 422 is about the event, so it pauses nothing. Eight other failures in a row suggest that the receiver is down,
which slows the retries but [not the first tries](bugs/failing-events-hold-up-the-rest.md).

## The lag, and 410

The lag first came from samples of the archive's end, in the leader's memory. Each change of leader reset it, so restarts could keep
the alert quiet. Storing the samples would have cost a commit each. It is now the age of the first owed event, by that event's own time, which
costs one short scan a second while the position moves.

Standard Webhooks says that 410 disables an endpoint. Removing the webhook would let one faulty deployment of a receiver lose events, so 410
suspends it, as a restore does, and the lag's alert still fires.
