# A share that waited wasn't taken from an older share's release

**Found by** a model-run test of [the reserves' recovery](../recovered-reserves.md), on real processes. No release had it. **Fixed.**

**How it showed.** After a restore a seller's reserve was 0 and not 1,000, and a run paid that money before its time.

**Cause.** The lost payout was booked first and took the balance, so the lost sale's share waited. An older share's release then raised the balance, but nothing took the waiting share from it. The suite `lost-books` never releases a reserve.

**Fix.** A timed release is followed by the waiting shares, like any other credit.

**Test.** `RestoredBooksTest.aShareThatWaitsIsTakenFromAnOlderOnesRelease`.
