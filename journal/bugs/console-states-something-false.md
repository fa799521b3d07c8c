# console-states-something-false

**Found by** model-run tests of the console. No money was wrong. In most cases the page guessed what the API didn't tell, so the API now tells it.

| It showed | Cause | Fix |
| --- | --- | --- |
| No sign of a run's returns beyond its first 25 payouts | The page summed one page | Each ledger shard keeps a tally for each run, and a run has `returned` |
| "Never reached 3,435 of 3,435 accounts", for a currency with one seller | A run walks the accounts of all currencies | A run has `sellers` and `sellers_examined` |
| A refund "is divided" among tenders that get nothing | The page went by the order, but the shares follow from earlier refunds and chargebacks | `GET /v1/checkouts/{id}/refund-preview` runs the refund's own rule |
| Review passed a fee, a take-over or a payout beyond its limit, and an empty take-over | The page didn't know what was left of the fee and the tax | The preview has those limits |
| "Open checkouts 0" beside manual and 3-D Secure checkouts | Parked checkouts aren't in memory, and nothing listed them | The overview has `waiting`, and `GET /v1/waiting-checkouts` walks the deadline indexes |
| An error for a cancel in an outage | The API answers 504 until the void is traced, since a restore could lose the cancel | After a 504 the page reads the timeline, and says that the cancel is saved if it is |
| A thawed node's history had 13 unled shards and another node silent | See below | |
| A checkout's answer "isn't overdue yet" at 37 s | A few calls wait very long for their first answer, and so had no result to go by | After 5 s the cause is `gateway_not_answering` |
| A take-over that was sent again said that nothing was sent | Its check took its own first request for another's | It is sent again, and gets the first one's answer |
| A dialog's error was below a low window | | The dialog scrolls to it |
| A support key's link to a seller led nowhere | | It is plain text |

## The thawed node

Three things went wrong. A node's overdue recording ran as it woke, before it had its connections back. It preferred its own
recording to its peers'. And the count of unled shards was the highest that any node believed.

`StallWatch` now holds a node's overviews back for 3 s after it has stood still. Of several recordings of one time, the one with
the fewest silent nodes is served, which also covers a node that was cut off. A shard that an answering node leads isn't counted as unled.

## Options

| Instead of | Option | Why not |
| --- | --- | --- |
| A stored tally of returns | Sum the run's payouts at each read | It takes a look-up for each seller, and the list has twenty runs |
| Counting earlier returns in the upgrade's one command | A pass in steps, like `OldPayouts` | It needs a mark for each payout, so that a return during the pass counts once. The late facts are numbered and few, so no history is scanned |
| A set of rows for each currency, in the leader's memory | Store the sellers' count in the run | The runs of earlier releases would lack it |
| The preview | Divide the refund in JavaScript | The rounding rule would be written twice |

A run can still be read while another ledger shard is silent. It then lacks these figures, and the page says so.

**Tests.** `ConsoleReadsTest`, `OverviewHistoryTest`, and `reviews.js`, `waits.js` and `on-call.js` in `console/test`.
