# upgrade-leaves-refunded-leg-in-debt

**Found by** a model-run test of restores.

**How it showed.** Under 0.2 a leg was partly refunded and partly charged back. After the upgrade the dispute was won and the rest refunded, and the seller's balance was a unit off 0.

**Cause.** Release 0.2 kept one total for refunds and chargebacks. The upgrade took the chargebacks out pro rata, which rounds otherwise than they went in.

**Fix.** The correction of [upgrade-gives-chargeback-another-break](upgrade-gives-chargeback-another-break.md) finds each chargeback's true share in the leg's earlier records. A leg that is refunded in full already is [evened out](declined-refunds-skew-fee.md).

**Cost.** The same.

**Test.** `OldChargebacksTest`.
