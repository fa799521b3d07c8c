# upgrade-gives-chargeback-another-break

**Found by** a model-run test of restores.

**How it showed.** Under 0.2 two legs were charged back, and the first one's break was written off. After the upgrade the second leg showed a refund that never was. Its won dispute paid short, and undid the other leg's write-off.

**Cause.** The upgrade took the record that followed a chargeback's for that chargeback's break, without comparing their operations.

**Fix.** An upgrade straight to 0.4 compares them. One to 0.3 must replay as it did, so once a checkout shard is at 0.4 its leader reads the part of the history that 0.2 wrote (`ConversionCheck`), and proposes a `Correction` for each leg that needs one.
A correction holds differences, so it is right whatever the leg has had since. The leg then gets the entries that it lacks. If another leg has changed its break, it gets a new one, which an operator must resolve again.

If two legs under 0.3 both changed the same break by different amounts, clearing itself went wrong. That is [shared-break-leaves-clearing-wrong](shared-break-leaves-clearing-wrong.md).

**Cost.** A shard that has chargebacks of 0.2 reads that part of its history twice, in the background. `reconcile` waits for it. Two new commands, from the level of 0.4.

**Test.** `OldChargebacksTest` makes 600 random histories under 0.2, upgrades them straight and by way of 0.3, and compares them with the same ones made under 0.4. Every dispute is then won and the rest refunded, which must leave all accounts at 0.
