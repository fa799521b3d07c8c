# failed-approval-is-made-after-all

**Found by** a model-run test of 0.7.0 on real processes. Another found the opposite after a crash. **Fixed** from level `V0_8`.

**How it showed.** After a double click the approver was told `failed`, and the other copy then made the change. In the opposite case, a node died after sending a change of destination, a later change followed, and the repeated approval ended as `failed`.

**Cause.** One copy's refusal was taken for the fate of all copies.

**Fix.** A refusal only gives the request up. The approval fails once its [permit](../approval-permits.md) is closed unused, and completes if the closing finds it used.

**Test.** `ApprovalOnceTest.aWithdrawalTellsWhetherTheRequestWasMade`, and the suite `approvals`, whose racing rejections may now win after the approval, and whose audit demands that nothing was then made.
