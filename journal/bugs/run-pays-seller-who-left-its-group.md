# run-pays-seller-who-left-its-group

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A seller was moved to another payout group while the first part of a run was pending, and the run started the second.

**Cause.** Later parts were checked by a copy of the rule that lacked the group.

**Fix.** `Dues` has the one rule for steps, parts, previews and lists. The rest is listed with the new reason `left_group`.

**Test.** `DividedRunTest.aSellerWhoLeavesTheGroupGetsNoFurtherPart`.
