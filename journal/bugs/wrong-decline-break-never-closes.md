# wrong-decline-break-never-closes

**Found by** a model-run test of a fix, on real processes.

**How it showed.** At an adapter without failure rows, a [`declined_but_settled` break](wrong-decline-passes-for-a-late-failure.md) stayed open after the operation had truly failed.

**Cause.** Only a failure's row closed it.

**Fix.** A read that shows the decline stands in for that row, until one comes.

**Test.** `ForeignRowsTest.aWrongDeclineIsABreakWithoutFailureRowsToo`.
