# two-splits-strand-rejected-refunds

**Found by** a model-run test of the fix for [slow-rejections-strand-refunds](slow-rejections-strand-refunds.md).

**How it shows.** The gateway takes 3 s to reject each of 60 refunds. A split from 4 shards to 16, which is two in a row, left 3 of them `pending` with `needs_operator`, and 8 in a second run. No money moves, and `stuck settle --failed` ends them.

**Cause.** The shard changes hands twice while one copy is under way. The first leader's late note reached the third, which dropped it, since another had led in between and might have sent a copy. The second had nothing to pass on when its term ended.

**Fix.** A leader that steps down gives each copy that is under way a random mark. Its note says that nobody's copy has run, unless it is a marked one. The next leader passes that on with the mark of its own copy, as long as all its others were refused.
A late refusal names its mark. It is true whoever leads, so it goes to the call's present owner, as a read does. Once every mark is struck off, no copy has run.

**Not built.** Taking the late note as it was would have failed a refund that the second leader's unanswered copy had made. Joining the leaders' notes at the last one needed names for terms that hold across shards.

**Cost.** One message for each late refusal, where those of 50 ms shared one. A note that is lost, as in a crash, still leaves the refund to an operator, and so does a copy that gets 409: it counts as unanswered.

**Tests.** `GivenUpCallsTest.slowlyRejectedRefundsFailAcrossTwoSplits`, and `afterTwoSplitsRefundsFailOnlyIfEachOwnersCopyWasRefused`, which also holds the limit.
