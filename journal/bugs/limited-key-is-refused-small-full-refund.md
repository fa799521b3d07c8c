# limited-key-is-refused-small-full-refund

**Found by** a model-run test of 0.5.0.

**How it showed.** A full refund of 500 was refused to a key that was limited to 1,000.

**Cause.** A canceled leg counted.

**Fix.** Legs that have ended without a sale don't count.

**Cost.** None.

**Test.** `RouteRulesTest.itsFullRefundCountsOnlyWhatIsCaptured`.
