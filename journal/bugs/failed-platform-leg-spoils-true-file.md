# failed-platform-leg-spoils-true-file

**Found by** a model-run test of the clients and connectors.

**How it showed.** A platform leg of 500 was refunded by 400, and its capture failed late. The true settlement file got `wrong_amount`, and one with 900 passed.

**Cause.** `FileCheck.isExcess` knew an excess by its `seller`, which a platform leg's break lacks. So it passed for a failure's row, and was left out twice.

**Fix.** It takes `platform` too.

**Cost.** None.

**Test.** `FileCheckTest.aPlatformLegsExcessIsPartOfItsFailure`.
