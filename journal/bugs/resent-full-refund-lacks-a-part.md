# resent-full-refund-lacks-a-part

**Found by** a model-run test on real processes, which sent every request again after a restore from a backup. **Fixed,** except where legs were captured one by one.

**How it showed.** Two of a full refund's three parts had reached the gateway. Sent again unchanged, it got 409 `id_reused` and read 404. The third leg stayed unrefunded, and nothing listed it.

**Cause.** A leg with money left and no part was taken to have been captured after the full refund, which must not take such a leg.

**Fix.** Legs that were sold together can't have been. Their missing part is now saved as an unsent refund, which the operator sends or fails at the resume.

**What stays.** Where legs were captured one by one, the gateway's record is the same whether the part never left, or its leg was captured just after the full refund was saved. That case keeps the 409, and `docs/backup.md` says to make a new full refund.

**Test.** `ResentFullRefundTest.aPartThatNeverLeftWaitsForTheOperator`.
