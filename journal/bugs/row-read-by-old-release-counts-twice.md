# row-read-by-old-release-counts-twice

**Found by** a model-run test of the fix of [failure-row-of-unknown-type-counts-twice](failure-row-of-unknown-type-counts-twice.md), which left it.

**How it showed.** 0.3.0 read a failure's row without a reference as an unknown row. It was resolved as money moved after the upgrade, and counted beside the callback.

**Cause.** A row and a failure were paired by their gateway too, and a break of 0.3 has no record of that.

**Fix.** Such a row pairs with a failure at any gateway.

**Cost.** With several gateways, another's failure would be taken for it, if that had the same id, amount and direction.

**Test.** `MatchingTest.aRowThatRelease03ReadIsPairedThoughItNamesNoGateway`.
