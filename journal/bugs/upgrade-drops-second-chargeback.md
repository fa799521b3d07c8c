# upgrade-drops-second-chargeback

**Found by** a model-run test of restores.

**How it showed.** Under 0.2 a leg had two chargebacks, each with a break. After the upgrade `charged_back` showed only the first, and the second won dispute was never booked.

**Cause.** A leg had room for one break, so the upgrade left out the excess of any other.

**Fix.** The correction of [upgrade-gives-chargeback-another-break](upgrade-gives-chargeback-another-break.md) adds it. The leg keeps its further breaks as they are, resolutions included, until its excess next changes.

**Cost.** The same.

**Test.** `OldChargebacksTest`.
