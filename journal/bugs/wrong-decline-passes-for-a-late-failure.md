# wrong-decline-passes-for-a-late-failure

**Found by** the fix of [settled-row-of-declined-payment-vanishes](settled-row-of-declined-payment-vanishes.md), whose rest it is.

**How it showed.** An adapter without `failure_rows` answers `declined` for a payout that its provider made. The feed has its row, but no break opens.

**Cause.** Such a feed looks the same after a success that failed late, so the row and the decline cancel out.

**Fix.** Before they cancel out, the operation is read by its id (`SettledDeclines`). Unless the gateway still calls it declined, the row is a `declined_but_settled` break. An adapter that also misreports that read gives the very answers of a late failure.

**Cost.** One read for each such row. Reconciliation doesn't reach the present while that read goes unanswered.

**Test.** `ForeignRowsTest.aWrongDeclineIsABreakWithoutFailureRowsToo`.
