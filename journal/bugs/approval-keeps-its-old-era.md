# A payout that awaited approval at a restore could never be made under its id

**Found by** a model-run test on real processes. Release 0.7.0 has it too.

**How it showed.** Approved after the restore, the payout failed with `old_era`. Sent again with the new era, it found that failed approval. Reopened, it failed in the same way, in every round.

**Cause.** An approval's id leaves the era out, and a reopening keeps the saved request.

**Fix.** The same request with another era starts a new round of an approval that failed for its era. Putting the era into the id was ruled out, since ids are computed from saved requests, and those of 0.7.0 would change.

**Test.** `ApprovalRulesTest.oneThatFailedForItsEraIsAskedAgainInTheNewOne`.
