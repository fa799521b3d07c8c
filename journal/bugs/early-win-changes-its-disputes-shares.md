# A dispute showed other shares than the win that had overtaken it

**Found by** a model-run check of a record of requests, on real processes. No release had it. **Fixed.**

**How it showed.** A win was booked ahead of its chargeback, and both late facts had 337 and 572 for the two legs. The dispute's shares read 78 and 831. No money was wrong.

**Cause.** [Such a pair is divided again](overtaking-win-misplaces-shares.md), and that went by the refunds at the time of the chargeback, which were later than the win.

The suite `one-capture-reconcile` showed the same after a partial win, where one cent moved between two legs with no event.

**Fix.** A dispute that followed its own win keeps the shares that it was booked in, and a capture's only dispute is never divided again.

**Test.** `OneCaptureOrdersTest.aDisputeKeepsTheSharesOfTheWinThatOvertookIt`, and that suite.
