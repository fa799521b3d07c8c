# doubled-failure-row-opens-no-break

**Found by** a model-run test of the clients and connectors.

**How it showed.** A provider took a failed capture's money back twice. No break opened, and `reconcile FILE` found no difference.

**Cause.** Every row that equaled a booked failure was dropped, and nothing recorded that one had been. In a file, one late fact took all equal rows.

**Fix.** `FailureRows` keeps the first row's number, and another is a `duplicate` break. In a file, each late fact or break takes one row.

**Cost.** See [settled-row-of-declined-payment-vanishes](settled-row-of-declined-payment-vanishes.md). A first row that was read before the upgrade isn't noted, so only a file shows its double.

**Test.** `ForeignRowsTest.aFailuresSecondRowIsABreak` and `FileCheckTest.aFailureExplainsOnlyOneRow`.
