# Recovery as one mode

[The first design](backup.md) kept a restored cluster from repeating an operation. It still moved money wrongly in four
ways, each shown on a real cluster of 0.2.2:

| What happened | Why |
| --- | --- |
| A drill's copy, only started, paid a seller again | A payout was open in the backup, and had since failed and been paid under another id |
| Sending everything again made a refund and a payout that had failed | The gateway has no trace of a request that the books refused, so it looks new |
| A seller who earned 1000 got 2000 | A forgotten payout was pending, so it wasn't in the feed when `recover` resumed payouts |
| A seller was paid money that had been refunded | `recover` charged only payouts |

The logic was also spread over about 24 files, with branches in the code that makes every gateway call.

## Where the mode lives

| Option | Verdict |
| --- | --- |
| Branches in the call's state machine | What 0.2.2 had. Every change to key safety had to be argued twice |
| A decorator of the gateway adapter | One `send` would become up to four requests, outside the lease check and the key's safe window. Not built |
| **A gate in front of the driver** | Chosen. A leader makes one only in a restored cluster. It holds a call, searches, and hands it over as inherited |

The gate settles nothing that it finds. A first draft did, which saved a search, but would have needed its own copy of the
rules for matching an answer to its call. The stages are the pauses of intake that a live cluster checks anyway.

## When payouts may resume

We looked for evidence that would let `recover` resume by itself, and there is none. The gateway is searched by reference
only, and its feed lists successes only, so both a pending payout and a failed request are invisible until a client names them.

| Option | Verdict |
| --- | --- |
| Wait for pending payouts | A bank can take days, and nothing says when the last has ended |
| Resume, but hold each seller with lost activity | It catches a failure that was replaced, but not a pending payout, which leaves no trace |
| A header that marks a request as sent again | Unsafe by default: a client that omits it moves money |
| **Replay first, then resume on an operator's word** | Chosen. Until then a request is booked if the gateway shows it, and can't be sent |

So the order of the steps changed: clients send again *before* the resume. The price is one more command, and no refunds
meanwhile, even of new checkouts. A request that the gateway doesn't show gets 409 and not 503, since a client that
retries would otherwise make it the moment that payouts resume.

Waits count from the promotion, on each leader's steady clock. 0.2.2 counted from the node's start, but a drill's
copy can run for days beside the original.

## Booking a lost payout

0.2.2 charged the break to the seller. The payout itself read 404, or `paid` once it was sent again, even if the bank had
returned it. Crediting the return's break as well looked enough, but a later resend would have credited it twice until the breaks
merged, some ten seconds in which a run could pay it. Now the ledger adopts the payout and its returns in one step, from
the rows in the breaks, whatever the balance. The breaks then close as matched.

The feed doesn't say whose a refund is. One of a checkout with a single seller is booked, and otherwise its sellers are held.

## Cursors

Refusing every cursor of the old cluster would send readers who lost nothing back to the start. So a cursor names its
cluster, and the restored one keeps where each shard's history ended. A count of restores wouldn't do as the name: a
drill and the real restore of one backup would share it.

## Evidence

The `promotion` suite loses one payment of each kind above, and checks the gateway's record at every stage. The `restore`
suite sends failed payouts again too. `scripts/plant-bugs.sh` takes each rule out in turn.
