# The manual had a refused tax remittance of 0.7.0 made after a restore

**Found by** a model-run test of [the fixes to restores](tax-adjustment-has-no-request.md), on real processes. No release had it. **Fixed.**

**How it showed.** A cluster of 0.7.0 was restored on the new build by the manual. A remittance of 90,000 that had failed was posted, and `platform:tax` went negative.

**Cause.** From level 7 a refused remittance's audit event has no `request`, so the manual had dropped the word "successful". Older events still have one.

**Fix.** The manual's third step again says to repeat only the remittances that succeeded.

**Test.** `RestoredBooksTest.aRefusedRemittanceHasNoRequestToRepeat` covers new events. The wording has none.
