# declined-calls-lone-failure-row-vanishes

**Found by** a model-run test, as a lead. The simulation repeated it.

**How it showed.** A capture was answered `declined`. The feed then had its `capture_failure` row and no `capture` row, so it summed to 1,000 less than the books. No break opened, and the totals read as matching.

**Cause.** A failure's row counted as explained if its step had taken the decline. That holds only together with the operation's own row, which cancels it.

**Fix.** The row waits for the operation's row, like that of an operation that no saga has. Without one it becomes a break, which closes if the row comes later. Refunds and payouts share the rule.

**Cost.** An adapter that writes failure rows for operations that never succeeded now gets a break for each. The protocol doesn't allow those.

**Test.** `ForeignRowsTest.aDeclinedCapturesRowsMustComeInAPair`.
