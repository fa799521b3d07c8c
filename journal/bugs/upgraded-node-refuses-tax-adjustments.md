# upgraded-node-refuses-tax-adjustments

**Found by** a model-run test of 0.5.0.

**How it showed.** During an upgrade from 0.4, an adjustment of tax got 503.

**Cause.** It needed the count of held tax, which came with 0.5.

**Fix.** Below that level it is posted as 0.4 posted it.

**Cost.** Until the upgrade ends, it isn't held against the tax that was collected, as in 0.4.

**Test.** `RepeatedRequestTest.taxIsAdjustedDuringAnUpgradeAsItWasBefore`.
