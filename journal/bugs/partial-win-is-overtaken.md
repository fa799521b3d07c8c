# A partial win was taken for that of the next dispute

**Found by** a model-run test of [the fix for early wins](early-win-credits-another-seller.md), on real processes. **Fixed.**

**How it showed.** An order with one capture has 5,000 for each of two sellers. A dispute of 4,000 is moved to the first, 1,000 of it is won, and a second dispute of 1,000 opens before the feed is read. The sellers ended with 1,000 and 5,000, where they should have 1,714 and 4,286. `reconcile` exited 0.

**Cause.** That fix leaves such a win to the feed, but the later chargeback's callback was booked at once. The win then took the shares of the dispute with its exact amount.

| Option | Verdict |
| --- | --- |
| Put the win in its place when its row comes | The row of a fact that is booked already cancels out as it is read, so its place in the feed is gone by then. Not built |
| Remember that a win waits | It does nothing if the win's callback was lost. Not built |
| **Leave a dispute to the feed while a larger one of its capture is open** | Chosen. Only such a dispute can have the amount of a partial win |

**Cost.** That second dispute is booked once the feed has it, as if its callback had been lost. First disputes, and those of a single leg's capture, are booked at once as before.

**Test.** `OneCaptureTest.aDisputeThatCouldTakeAnothersWinIsLeftToTheFeed`.
