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

0.3.0 dropped the parent of a refund's row, and so could book only those of checkouts with one seller. [That is fixed](bugs/lost-refund-of-many-sellers-is-unbooked.md).

## Deciding nothing again

0.3.0's gate let each saga run again, call by call, and each call looked for its own signs of what had happened. That was wrong in seven ways,
all with one cause: the gateway's present answer to one call isn't the answer that the lost cluster got. A capture that failed later reads as declined, a
void may not show yet, and a rejected order has left nothing at all.

| Option | Verdict |
| --- | --- |
| One more search for each case | What 0.3.0 had become. Each new kind of order or late fact needed a rule for every other. Not built |
| **Read the whole record, then commit its outcome in one command** | Chosen. `RecordSearch` reads, and `Reinstatement` holds all the rules |
| Go on selling meanwhile | A new order and a rejected one both have an empty record, so one of them would be wrong. Not built |

**The price: no sale is made between the promotion and `recover --resume`,** at least 65 s and however long the clients take to send everything again. Not even a void leaves,
so one guard at the gateway's endpoint enforces it. An order that was cut off halfway is undone, where 0.3.0 finished it. Until `--finish`, a new payment gets 503 while the search is down.

Which checkouts are in doubt is replicated state: the shard counts its restores, and each checkout has the count at which it was last known. So a new leader, a split's child and
a restore of a restored cluster all agree, with no clock involved, and a million parked holds cost nothing until one is touched. The rows of a checkout in doubt become breaks
instead of waiting for it. That one rule tells a capture that failed late from a declined one, hands the command its chargebacks, and wakes a parked hold that was captured.

The suite `lost-history` takes a backup among 60 orders of every kind, adds late facts, rejected calls and a lagging search, and compares the copy with the gateway's true record.
It showed these mistakes in the first version:

| Mistake | Now |
| --- | --- |
| A reversal that had failed after its checkout's end was sent again, though an operator may have paid that break by hand | It is a break again, unless the gateway shows a later attempt. A won dispute waits for the checkout's end likewise |
| A leg whose failure had overtaken its success came back sold | A void with an undoing reason proves that no leg was |
| The search stopped at the attempt that succeeded, and missed an earlier one that had failed late | Every attempt up to the last is read |
| A void with another reason than the lost cluster's was rejected under its spoiled key, and took over a minute | Those keys are skipped. Doing so only in the command that reinstates it missed a void that is decided later, in 1 seed of 450 |

What leaves no trace can't be recovered, such as [a cancel whose void never left](bugs/restore-completes-unvoided-cancel.md).

## Refusing in both histories

Up to 0.5, several bugs had a proof that two histories look the same to a restored cluster. Each proof ruled out going on rightly in both. None ruled out waiting in both, until somebody who knows supplies the fact.

| What the cluster can't know | Who does | What waits |
| --- | --- | --- |
| Whether a request is new, or [repeats one that failed](bugs/restore-charges-a-rejected-order.md) | The client, by `Tpay-Era` | That request |
| Whether [a leg was canceled](bugs/canceled-leg-is-captured-after-restore.md) | The shop, by confirming the checkout | Its captures |
| What [a full refund](bugs/resent-empty-full-refund-pays-gift-card.md) took | The client, by sending its parts | That request |
| [Pending payouts](bugs/resume-pays-beside-pending-payout.md), [later gateways](bugs/restore-misses-a-later-gateway.md) and [old nodes](bugs/take-over-from-copy-leaves-old-nodes-paying.md) | The operator, by `open-payouts` | New payouts |

A header that marks a repeat had been rejected above, as unsafe by default. The era is the opposite mark, so a client that leaves it out moves nothing.

| Also considered | Why not |
| --- | --- |
| Ask the operator's questions before the resume | Sales would wait for a provider's export. With the era, only payouts depend on the answers |
| End the era at `--finish` | The bug would be back for anyone who finishes too early, which nothing can check |
| Let the era stand for a hold's confirmation | A shipping job's first capture is truly new, and would still charge the canceled leg |
| Number each seller's payouts in their references | A payout could leave only once the one before it shows, and older backups have no such numbers |
| A call that lists pending operations | No existing adapter has it, so the operator's list is needed anyway |

**The price:** after such a restore every client must send the header for good, each older hold of several legs needs one more call, and the operator has one more step.
A new process can't tell a repeat from a new order any more than the cluster can. So a Java program that doesn't save the era with the id [waits for the finish](bugs/restore-charges-a-rejected-order.md).

## Cursors

Refusing every cursor of the old cluster would send readers who lost nothing back to the start. So a cursor names its
cluster, and the restored one keeps where each shard's history ended. A count of restores wouldn't do as the name: a
drill and the real restore of one backup would share it.

## Evidence

The `promotion` suite loses one payment of each kind above, and checks the gateway's record at every stage. The `restore`
suite sends failed payouts again too. `scripts/plant-bugs.sh` takes each rule out in turn.

## What becomes of a checkout

One that was open in the backup, or is sent again, gets its outcome from its whole record at the gateway: the authorization, void, captures, refunds and rows of the feed.
That is read once the lost cluster's last request must show, 65 s after the promotion, or later with a slower profile. Until then the checkout doesn't time out, and its rows are breaks.
`recover` and its resume wait for it. If the search never shows an operation that has a row, resolve that row's break.

| The record has | The checkout is |
| --- | --- |
| A void or refund that undid it | `compensated`, with the reason in that call's metadata. Release 0.1.0 wrote none, so those that it undid read `canceled` |
| A capture for every leg | `completed`, or with `timeout_s` counted anew if one is still pending. One that has failed or been charged back since is booked as a late fact |
| Captures of single legs | Sold for those, with their own amount, fee and tax. A leg whose capture was asked for and never made is `declined` |
| Only a hold, or a challenge that the backup has, which is all that was asked for | Still waiting. A hold that is sent again counts its seven days anew |
| Less than was asked for, or nothing | Undone, as `timed_out` unless the gateway declined it. Its void and refunds leave after the resume |

A hold in the backup is looked up only when a call, its deadline or a row of the feed concerns it, also after `--finish`. So the first call on it gets 503.

If the backup is older than the gateway's keys, each stored 500 delays its payment by about 35 s.

The 65 s are more than the promised minute, and can't be less. A void that the lost cluster sent just before the promotion may take effect 30 s later and show 2 s after that, and both bounds are doubled for safety.
A checkout that is read sooner could be sold and then undone. That wait is thus part of the fault, as a pending operation is.
