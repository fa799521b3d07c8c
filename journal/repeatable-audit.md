# Repeating what a restore lost

**Problem.** In a model-run restore of a backup, one fraud hold wasn't repeated, and its seller was paid. Holds sent no event, and the audit log was lost with the cluster. The restore also had nine steps, and nothing said which came next.

| Question | Options | Chosen because |
| --- | --- | --- |
| The detail | Fields for each type of record; **the request itself** | One script repeats them all, and a new call needs no new code |
| Which requests | All; **those that leave no trace at a gateway, and that a person makes** | Clients repeat their own payments. A cancel or release needs only the record's ids |
| Secrets | A list of fields to drop; **a list of fields to keep** | The log is kept for ever, and a new secret field would leak by default. A webhook's URL is dropped too, since its path may be a token |
| Types of event | One for each type of record; **`audit.recorded`** | Records such as `funds.released` share their names with outcomes |
| The record's place | `data`; **`data.record`** | Readers divide events by `data.checkout`, and a ledger shard's record would reach another reader than its checkout's events |
| The event's id | The record's number; **that with its time, type and subject** | A restored shard uses the lost numbers again, and readers would drop the new events as repeats |
| Old records | Events too; **only those from the level of 0.7 on** | The first build changed the feed of every released cluster's data |
| A webhook's own addition | Sent to it; **left out** | The first build sent each new webhook the record of its own making |
| `recover --status` | Steps that the cluster stores; **steps that the command derives** | The stage, the gate and the suspended keys say it all, except whether clients have sent everything again, which only the operator knows |

**Cost.** Each refund and payout that a client asks for is now two events. A webhook that was added before 0.7 keeps its types.

**Tests.** `RepeatFromEventsTest` restores a backup and brings a hold, an adjustment, a schedule and a pause back from the events alone. The suite `warehouse` finds the planted bug `hold-sends-no-event`.
