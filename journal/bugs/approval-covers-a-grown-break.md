# approval-covers-a-grown-break

**Found by** two model-run tests of 0.7.0 on real processes. **Fixed** from level `V0_8`.

**How it showed.** An approval that read 600, given by a key that may move 1,000, wrote off 400,600. A second chargeback had come in between. A daily amount likewise counted a break of 10, and then let it pass at 900.

**Cause.** The approved request ran with no limits, on the break as it then was.

**Fix.** It now passes the same check again, which compares the amount and version with the approval's, and otherwise fails with `request_outdated`. Every resolution's command names the version that was read, so the break can't change after that check.

**Test.** `ApprovalOnceTest.anApprovalOfABreakThatHasChangedFails`.
