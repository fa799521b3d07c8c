# A restore left a lost order's challenge open at Stripe

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** The shopper passed after the finish, and money stayed reserved for no checkout until the hold expired.

**Cause.** The connector listed only intents that wait for a capture. Listing the others wasn't enough: an intent that waits for its shopper has no charge, so no search by its reference shows it.

**Fix.** The list has every intent that may yet reserve money, and gives such a one's id beside its reference. The finish reads it by that id, and voids it.
Older challenges take a second query of Stripe's search, before the one for holds, so a pass in between is in either.

**A second case.** If the order was made again after Stripe had forgotten its key, the first intent's challenge belonged to a known checkout, and wasn't voided.
The finish now also voids one whose checkout has another authorization. That costs one more read of each such checkout. One whose own authorization is unanswered at that moment is passed over, since it may turn out to have this one.

**Test.** `RestoredBooksTest.theFinishVoidsALostOrdersChallengeAtStripe` and `andTheFirstChallengeOfAnOrderThatWasMadeAgainADayLater`.
