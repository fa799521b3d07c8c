# gateway-added-after-resume-hides-late-failures

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** A payout failed late at a gateway with no failure rows, which the backup lacked. That gateway was added again only after the resume. `open-payouts` booked the payout as paid, and its seller lost the money.

**Cause.** The rows that the books lack were searched for only until the resume.

**Fix.** That goes on until payouts are opened, and the opening waits for it.

**Test.** `LaterGatewayTest.aPayoutThatFailedAtOneWhichIsAddedAfterTheResumeComesBack`.
