# New events without new records

**Problem.** A shop had to poll to learn that a hold was authorized or that a run had ended, and a warehouse saw no adjustments. One reader had to carry the whole feed, with a key that shows card tokens.

**Decision.** Each new event is a record that the history already had, so no order pays for it.

| Event | Its record | Also considered |
| --- | --- | --- |
| `checkout.authorized` | A hold is parked on disk as soon as it waits. Its first parked record now has a kind of its own | A separate record, as a challenge has, would store each hold once more. Taking every parked record for an event repeats it, since a hold is parked again after each leg and each restore |
| `adjustment.posted`, `run.finished` | The record by which a repeat of the request is recognized | Finding adjustments among the entries would decode every sale |

The second kind exists in old histories too. So a reader's query names its types, and a node of 0.4, which can't show the new ones, is never sent them.

A shard filters by the record's kind first, and decodes a record only if its kind has both wanted and unwanted types.

Parts are whole shards. Parts by a hash of the id would allow any number, but every reader would then scan every shard. A shard that a split made stays in its parent's part, or one checkout's events would be divided between two readers.
