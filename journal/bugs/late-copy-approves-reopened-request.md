# A late copy of an approval approved the reopened request

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A proxy held up one copy of an approval. The request failed, and was reopened later. The copy then arrived, and 3,000 were written off, though nobody had decided on that round.

**Cause.** A reopened request keeps its id, and a decision named nothing else.

**Fix.** Each decision names the round that it saw, and counts only in that.

**Test.** `ApprovalOnceTest.lateCopiesOfDecisionsLeaveAReopenedRequestAlone`.
