# two-splits-strand-rejected-refunds

**Found by** a model-run test of the fix for [slow-rejections-strand-refunds](slow-rejections-strand-refunds.md).

**How it shows.** The gateway takes 3 s to reject each of 60 refunds. A split from 4 shards to 16, which is two in a row, left 3 of them `pending` with `needs_operator`, and 8 in a second run. No money moves, and `stuck settle --failed` ends them.

**Cause,** by reading. The shard changes hands twice while one copy is under way. The first leader's late note reaches the third, which drops it, since another has led in between and may have sent a copy. The second had nothing to pass on when its term ended.

**Open.** No fix was built. Taking the note as it is would be unsafe: if the second leader's copy went unanswered, a refund that is made would be failed. A sound fix needs a new note from the second leader, that its own copies were all refused,
which the third joins with the first leader's. Both must also be passed down two generations of a split. That was too large a change to the proof that keeps a refund from being made twice to be tested in the time left.

**Test.** `GivenUpCallsTest.slowlyRejectedRefundsFailAcrossTwoSplits`, expected to fail.
