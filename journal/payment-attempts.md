# Another card for the same order

## The problem

A decline ended a checkout, so a shop retried under a new id. A trial of 0.6.0 did that from two tabs, and both
checkouts completed. Nothing tied the two ids to one order.

## The design

An order with `retry_until` stays in the phase `AUTHORIZING` after a decline, with its one authorization step declined.
That pair is the status `requires_payment_method`, so the wait needs no flag. `PUT .../attempts/{n}` moves the declined
step into a list, and opens the step afresh. Other checkouts store nothing for it: the deadline is a tagged field of the
order, and the list one of the checkout.

| Choice | Why | What lost |
| --- | --- | --- |
| Each attempt has its own reference, `cluster:a:ID:2:1` | Its keys start at 1 again, so every proof about a first key still holds | One reference for all, told apart by the card's digest. A look-up then finds the earlier decline, which `CallSafety` rightly takes for a mismatch. Blocks of key numbers would have broken each rule that asks whether a key is the first |
| The client numbers the attempts | Two tabs that show the same decline send the same number | Free ids, which accept a stale tab's card after the next decline |
| A time, not a duration | A repeat after a restore can't lengthen the wait | |
| No early captures | An attempt that ran twice could have used the capture keys that the next one needs | Such an order waits for one more commit. That cost wasn't measured |
| Only a decline with an operation begins a wait | A restore can then find the attempts in sequence, with no gaps | An authorization that the gateway rejected, or an operator failed, ends the checkout |

## Where it meets other features

| Feature | Rule | Tested in |
| --- | --- | --- |
| Refunds, chargebacks, pending funds, funded legs | They begin at the capture, and see only the attempt that paid. Every attempt is for the card's part | `attempts` |
| 3-D Secure | A failed challenge is a decline. An expired one is not, and ends the checkout. Each attempt has its own events | `attempts` |
| Captures by leg | Legs that end during the wait keep their ends, and canceling the last ends it | `PaymentAttemptsTest`, `marketplace.json` |
| Failover | Each attempt is placed like a new order, and has its own abandoned gateways. Spare holds are searched for by attempt and gateway | `attempts` |
| One capture | The plan of steps follows the attempt's gateway | `one-capture-attempts` |
| Splits | A waiting checkout is parked, and its events' keys start with its id | `attempts` |
| A take-over | Nothing is lost, and the wait goes on | `take-over-attempts` |
| A restore that loses history | The checkout adopts each later attempt that the gateway shows, without its token. Then it waits no longer, since a cancel during the wait leaves no sign at the gateway | `restored-attempts` |
| Upgrades | The field and the call get 503 below `V0_7` | `SellerSettingsTest.itWaitsForTheUpgrade` |

## A wrong guess

An adopted attempt that waited for its shopper first got a challenge with no URL, since it was about to be voided. Seed 4
of `restored-attempts` showed it to a client in the meantime. It now has the gateway's URL.
