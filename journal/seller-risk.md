# Seller risk

## The problem

Release 0.6 paid every seller all their balance on one interval. A later chargeback left a debt that only an adjustment
could end.

## The design

| Choice | Why | What lost |
| --- | --- | --- |
| The reserve is the seller's own account, filled in the sale's command | No payout sees the money in between, and no row is shared | A nightly sweep, which a payout could overtake |
| Nothing is stored for each sale | Money leaves in the order it came, so what is due follows from two sums of the statement | Pending funds with a second record for each leg. They would give exact times, at an index key for each sale |
| Rows widen only where a reserve is used | Other sellers' rows and images stay as they were | |
| A draw is remembered by leg | Otherwise a refund that fails would make the reserve payable | |
| A group chooses the schedule | One run still pays many sellers | A timer for each seller |
| The leader reads cron, and states the times in its command | Replicas with different time zone data can't differ | Reading it in the state machine |
| Debts have routes that stop at zero | They can't make money that can be paid out | Adjustments with a reason |

A time that the clocks skip comes an hour later, and one that they repeat comes once.

## Where it meets the rest

| With | Rule | Test |
| --- | --- | --- |
| Refunds, chargebacks, failed captures | Pending funds, then the reserve, then the balance | `SellerRiskTest` |
| Pending funds | The share is taken at the release | `SellerRiskTest` |
| Funded legs, failover, one capture | The ledger goes by what an entry does to the payable balance | `seller-risk`, `two-gateways-seller-risk` and `one-capture-seller-risk`, with disputes |
| Runs | They leave `keep`, other groups and blocked sellers | `SellerSettingsTest` |
| Approvals | Settings always need one | `SellerSettingsTest`, `ApprovalsTest` |
| Crashes, splits and take-overs | A model with a time for each held amount replays the statements | The suites `seller-risk` and `take-over-seller-risk` |
| Restores that lose history | A cron schedule's lost run isn't paid twice. Lost settings and destinations come back from their audit events, like holds, while payouts are still closed. A reserve that was released and paid is filled again by its sale, so the seller owes it until its second release | `LostScheduleTest`, `LostControlsTest` |
| Upgrades | Every new call waits for level 0.7 | `SellerSettingsTest` |

## What it costs

A seller with a reserve gets a second entry for each sale, and up to 30 releases in a period. The plans are in memory, so a
ledger shard takes 100,000 such sellers. Neither cost was measured under load. Moves of a reserve make no events.
