# approver-exceeds-max-amount

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** A key that is limited to 1,000 approved, or reopened as its own, a refund of 5,000,000 whose platform share was 500.

**Cause.** The approval's `amount` is that share, and it was all that the approver's limit was held against.

**Fix.** The limits of the caller, the requester and the recorded approver are held against the amount in the saved request too. That needs no new field, so it also covers requests that 0.7.0 saved.

**Test.** `ApprovalOnceTest.anApproversLimitIsForTheWholeRefund`.
