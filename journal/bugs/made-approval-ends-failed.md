# After a crash, an approved request that was made ended as `failed`

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A node died after it had sent an approved change of destination. Finance then set another, and the repeated approval ended as `failed`, though money had gone to the first.

**Cause.** Whether a request was made was learned only by making it again, and a versioned write's repeat is recognized only while it is the latest.

**Fix.** The request's [permit](../approval-permits.md) records that it was used, and the approval ends by that.

**Test.** `ApprovalOnceTest.aWithdrawalTellsWhetherTheRequestWasMade`.
