# overtaking-win-misplaces-shares

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** With one capture, a win and a second dispute were booked ahead of the first dispute. The second showed all its 3,000 on one leg, though the legs bore 300 and 2,700, and it could not be allocated.

**Cause.** A win beyond what was disputed went to the first leg, and the next dispute, whichever it was, counted as the one that had been won.

**Fix.** Such a win is divided in proportion. When a later dispute is booked, `EarlyWins` puts the events into an order in which they can have happened, and all are divided again, as after a restore. Dividing the win in proportion alone would mend the amounts, but leave the wrong dispute open. An early win now opens a break for each leg until its chargeback comes. [A win that fits into what is open](early-win-credits-another-seller.md) is left to the feed. The `legs` of a late fact stay as they were booked, and `/shares` has the present ones. At first, what an early win had beyond the unrefunded amounts still went to the first leg. A recorded load showed that, and it now goes to the legs that were refunded.

**Test.** `OneCaptureOrdersTest.aDisputeHasItsSharesWhereverTheWinsAreBooked`.
