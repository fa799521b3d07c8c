# Funding and platform legs ride on a seller's leg

**Decision.** A leg's `amount` stays gross, and its `Funding` is taken out of the clearing account's posting. A platform
leg is a leg whose party's name has a mark (`Party`), so holds, captures, refunds, late facts and restores need no second path.
`Order.Leg.card()` is the one place that says what the gateway is asked for. A leg with no card part makes no call.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How a platform leg is stored | A mark on the party's name, which no id can start with | A flag, which each record and key with a seller in it would have needed |
| Where a source's balance is | A row of `Balances` on each ledger shard, which spills to disk as a seller's does | A registry of sources, which needs a global limit; a cache of its own |
| Which shard has a platform leg | That of the checkout's id | That of its name, which would send every order's shipping to one shard |
| A reduced capture of a funded leg | Funding shrinks pro rata, and a card that had a part keeps at least one unit | Dropping the card's part, which leaves the gateway no record for a restore |

**Refunds.** Default shares catch up with the leg's cumulative proportion, so a full refund leaves every account where it began.
Once someone has chosen shares, the evening-out of rounding stops for that leg, since it would undo the choice. A
chargeback is allocated once, and a won dispute takes back the oldest allocation first. Replacing an allocation would have
needed versions to tell a change from a late repeat.

**Cost.** The gateway has no record of work with no card part. After a restore from a backup it comes back only when its client resends it.

**Evidence.** The suites `carts`, `carts-splits`, `carts-upgrade`, `carts-restore` and `take-over-carts` hold the journal against `LegModel`,
which shares no code with the rules. `carts-restore` found that a reversal was reopened for the gross amount, which halted a replica.

**A refund with no card part, after a restore.** On a leg that the card helped to pay, a refund has no card part only by rounding, or once refunds or a chargeback have taken all of the card's. Until the resume it is booked if it can have had none at any time since the backup, even if an earlier refund has failed or the dispute has been won by now. A full refund then takes what remained at the latest such time. If one of its parts reached the gateway, that part says which others had no card part, and only those are booked this way.
A refund whose outcome depends on a chargeback that isn't booked yet gets 503 until `recover` has run.
