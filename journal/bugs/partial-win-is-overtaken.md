# partial-win-is-overtaken

**Found by** a model-run test of [the fix for early wins](early-win-credits-another-seller.md), on real processes. It is **open**, and no test in the build shows it yet.

**How it shows.** An order with one capture has 5,000 for each of two sellers. A dispute of 4,000 is moved to the first, 1,000 of it is won, and a second dispute of 1,000 opens before the feed is read. The sellers end with 1,000 and 5,000, where they should have 1,714 and 4,286. `reconcile` exits 0.

**Cause.** That fix leaves such a win to the feed, but the later chargeback's callback is booked at once. The win then takes the shares of the dispute with its exact amount.

**Left to try.** While a shared capture has an open dispute, leave its further chargebacks to the feed too.
