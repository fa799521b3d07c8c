# paused-payout-spends-daily-amount

**Found by** a model-run test of 0.7.0 on real processes. **Fixed** from level `V0_8`.

**How it showed.** While payouts were paused, a limited key got 504 in place of 503, and lost that much of its day.

**Cause.** The claim commits before the request is sent, so that a crash can't exceed the allowance. Nothing took it back.

**Fix.** Each copy's claim has a number. When a copy gets 429 or 503, its node takes that claim back, and only then answers so. The request stops counting once every copy's claim is taken back, so a refused copy can't free one that succeeded beside it.
If the home shard doesn't answer, the caller gets 504 as before.

**Passed over.** Asking the target first whether it would refuse leaves the same gap between the question and the command.

**Test.** `ApprovalOnceTest.aRequestThatIsTurnedAwayCostsNothingOfTheDay`, and `ApprovalRulesTest.aRequestCountsUntilEveryCopyIsTurnedAway`.
