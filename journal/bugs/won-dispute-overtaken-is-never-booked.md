# won-dispute-overtaken-is-never-booked

**Found by** a model-run test of load.

**How it showed.** A capture had two disputes, both won, and two callbacks were lost. The second win was booked against the first dispute. The first win was then too large, and stayed a break for good.

**Cause.** A win fitted only if the leg had that much charged back just then, and a row that didn't fit was never judged again.

**Fix.** A win always fits. What it has beyond the chargebacks so far waits in the leg's `under_refunded` break, and never reaches the seller. The chargeback closes that break. After the upgrade, a leader offers again each win that is an open break (`Mending`).

**Cost.** A break that opens and closes by itself when a win comes first.

**Test.** `FactsInAnyOrderTest`, and `LateFactsTest.aWinBeyondItsChargebacksIsNeverTheSellers`.
