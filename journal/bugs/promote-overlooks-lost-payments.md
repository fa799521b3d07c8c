# promote-overlooks-lost-payments

**Found by** a model-run test on real processes.

**How it showed.** The feed showed sales that the archive lacked, but `promote` went live. It took over 1,000 newer breaks, or a standby that was lost just after its claim.

**Cause.** Only the newest 1,000 breaks were read. And the claim came before the recovery was saved, so the next standby inherited the breaks as old ones.

**Fix.** A standby's leaders read all their breaks, some at each tick. The recovery is saved and archived before the claim. A promotion that then fails has already suspended the stored keys.

**Test.** The stories `soIsOneBehindManyOtherBreaks` and `aStandbyThatIsLostAtItsClaimPassesTheLossOn` of `trailing-stories`.
