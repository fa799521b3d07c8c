# The closest project's real bottleneck

**Problem.** Before building another saga, outbox and ledger, we wanted to know what stops the ones that exist. The
closest is forgotten-boi/distributed-payment-system. It was read, not run, while the design was drawn up. Every figure
here is from that reading or from the design's prototypes, not from this code.

**What it looks like.** Its outbox dispatcher reads 50 rows, commits each alone, and sleeps 2 s even after a full batch.
At two messages an order, that is under 12.5 orders a second. The obvious guess is that the sleep is the bottleneck.

**What it is.** Without the sleep there is still a commit and a hand-off for each step. The prototypes show what that
shape reaches on a good database, and what batching alone changes:

| Prototype | Checkouts a second |
| --- | --- |
| PostgreSQL, a transaction a step, one fee row and one tax row | 695 |
| The same with those rows striped | 2,052 |
| Restate, three nodes, a journal entry a step | 1,650 |
| PostgreSQL, batches of 1,000, happy path only | 22,100 |

Removing the hot rows gave 3x. Removing the commit for each step gave 10x more.

**Decision.** Nothing but the HTTP calls may cost a system call, a commit or a message for each operation. Commands share
a log entry, entries share an fsync, letters share a packet, and outbox entries share a command. Nothing polls.

**What we took from its mistakes.** It sends captures with no key, books a timeout as a failure, and never voids or
refunds. So here `Outcome` has no value for a timeout at all, and a call can't be made without a committed key.

**Wrong guess.** We expected that, with commits batched, the HTTP calls would be most of what was left. They are about a
quarter. Cache misses and the collector came first: see [the collector](collector.md) and [thread hops](thread-hops.md).
