# console-misstates-a-run

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** On a run's page, a payout of which a part came back read as returned in whole, and the group wasn't
named. A seller in debt was held in the preview, and in none of the run's totals.

**Cause.** The page left out `returned_amount`, `group` and `in_debt`, and the preview counted every bar as a hold.

**Fix.** The page shows all three. From level 7 the preview counts `in_debt` apart from `held`, as a run does.

**Cost.** None.

**Test.** `console/test/whole-truth.js`: a run names its group.
