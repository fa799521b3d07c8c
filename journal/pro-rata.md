# Fee and tax over many refunds

Each refund took its share of what was left, rounded down. After 60 of 100 small refunds of a leg with 40 of tax, none had
gone back where 24 was due: every share rounded to 0, and the last refunds took it all.

Rounding the running totals fixes the drift, but not simply. A refund's fee and tax must be at least 0, and together at most its amount.

| Option | Fault |
| --- | --- |
| Round each total down | With an amount of 2, a fee of 1 and a tax of 1, the first unit returns nothing, and the second must return 2 |
| Round the tax, and the sum of both, down | The fee's total is their difference, and can fall. With an amount of 7, a fee of 1 and a tax of 3, it goes 0, 1, 0 |
| **Balinski and Young's quota method** | None. Fee, tax and the rest are three parties, and each unit goes to the one below its quota whose next unit is due soonest |

`ProRata` takes a whole refund in one step: the floors first, then at most two units by that rule. `ProRataTest` checks every leg up to 24
units, and 2,000 random ones.

A declined refund gives back its own share, which can leave the totals a unit further off. The next refund corrects that as far as its amount
allows. Chargebacks return no fee or tax, so they no longer count towards the totals.
