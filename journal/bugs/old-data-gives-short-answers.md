# old-data-gives-short-answers

**Found by** a model's reading of the manual and the journal.

**How it showed.** The search misses a payout that ended before 0.5, and the audit log has nothing of that time.

**Cause.** Those releases stored neither an index of payouts nor acts.

**Open.** Acts that were never stored can't be listed. The payouts could be indexed by one pass over each ledger's
history, which wasn't tried.

**Test.** `OpenAnswersTest.aPayoutFromBeforeTheUpgradeIsFound` is expected to fail.
