# A doubled approval got `already_decided`, though it was made

**Found by** a model-run test on real processes. No release had it. **Fixed.**

**How it showed.** A balancer sent one `approve` to two nodes. In 17 of 20 tries the Java client threw `Rejected`, and the payout was paid.

**Cause.** The second copy found its permit spent, and judged by the status that it had read before the first copy decided. That looked like a request that had been reopened.

**Fix.** It reads the approval again.

**Test.** `ApprovalOnceTest.bothCopiesOfAnApprovalAreToldThatItIsMade`.
