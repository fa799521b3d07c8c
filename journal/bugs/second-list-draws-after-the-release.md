# A refund in a second list drew on a young share, after the old one's release

**Found by** a model-run test of [an earlier fix](listed-refund-draws-after-the-release.md), on real processes. No release had that code. **Fixed.**

**How it showed.** The first list released a whole old share, which a lost refund had drawn on. That refund then took a younger share. The reserve had 100 for 1,000, with no hold.

**Cause.** A release only lowered what the backup's reserve covers, and the younger share still covered the refund.

**Fix.** Any release of a reserve before a lost refund holds its seller.

**Test.** `RestoredBooksTest.soIsOneWhoseOldShareWasReleasedBeforeALaterListsRefund`.
