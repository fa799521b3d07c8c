# A request that 0.7 left approved never expired

**Found by** a model-run test of [permits](../approval-permits.md), on real processes that were rolled from 0.7.0.

**How it showed.** A payout was approved on 0.7.0 during a pause, and so wasn't made. Thirty days later a second approval paid it, 23 days after its `expires_at`.

**Cause.** Such a request has no permit that could show whether it was made, so the expiry skipped it, lest it fail one that had been made.

**Fix.** It is given up like any other, and so gets no permit. It reads `approved` until somebody approves or rejects it. That runs its handler, which finds whether it was made, and ends it as `completed` or `failed`.

**Test.** `ApprovalRulesTest.butItIsNotMadeOnceItIsOverdue`.
