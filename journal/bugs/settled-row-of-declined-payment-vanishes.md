# settled-row-of-declined-payment-vanishes

**Found by** a model-run test of the clients and connectors.

**How it showed.** An adapter with `failure_rows` answered `declined` for a capture and a payout that its provider had made. The feed had their rows. No break opened, `reconcile` passed, and two failures that never happened were listed.

**Cause.** Any row of a declined operation was taken for one that had succeeded and then failed, and the two canceled out. Nothing asked for the failure's row, and nothing recorded one.

**Fix.** From the level of 0.6, `FailureRows` notes each failure's row. If the profile promises such rows, a declined operation's row waits 10 s for one, and is then a `declined_but_settled` break. The failure's row closes it, and a callback doesn't.

The case without `failure_rows` has [a fix of its own](wrong-decline-passes-for-a-late-failure.md).

**Cost.** A small record for each failure's row, and a commit where its callback had come first. A decline from before the upgrade isn't checked, since its failure's row may have passed unnoted.

**Test.** `ForeignRowsTest.aPayoutThatWasAnsweredAsDeclinedAndYetSettledIsABreak`. The suites `failure-rows-reconcile` and `failure-rows-split-books` check that true failures open no such break under faults.
