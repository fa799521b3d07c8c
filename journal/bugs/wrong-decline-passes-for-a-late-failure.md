# wrong-decline-passes-for-a-late-failure

**Found by** the fix of [settled-row-of-declined-payment-vanishes](settled-row-of-declined-payment-vanishes.md), whose rest it is.

**How it showed.** An adapter without `failure_rows` answers `declined` for a payout that its provider made. The feed has its row, but no break opens.

**Cause.** Such a feed looks the same after a success that failed late, so the row and the decline cancel out.

**Fix.** None yet, and none was tried. A read of the operation by its id would show whether the gateway still calls it declined. `Matching.report` could wait for one where it now waits for the failure's row.

**Cost.** Money that moved stays unbooked.

**Test.** `ForeignRowsTest.aWrongDeclineIsABreakWithoutFailureRowsToo`, which is expected to fail.
