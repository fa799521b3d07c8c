# failed-reversal-row-first-opens-false-break

**Found by** a model-run test of the books. It is what the fix of [failure-row-first-opens-two-false-breaks](failure-row-first-opens-two-false-breaks.md) left.

**How it showed.** A reversal's failure had its row before the reversal's own, and the feed was down for 15 s between the two. A break opened, and closed itself later.

**Cause.** A failure's row waited 5 s for its operation's, whether or not the feed was read meanwhile.

**Fix.** It waits as a record does, until every feed has been read to its end 10 s later. A shard with so many waiting rows that it fetches no more keeps the old rule.

**Cost.** A failure's row that has no operation becomes a break 5 s later than before.

**Test.** `MatchingTest.aFailuresRowWaitsForItsOperationsWhileTheFeedLagsOrIsDown`.
