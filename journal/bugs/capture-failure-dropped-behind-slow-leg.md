# capture-failure-dropped-behind-slow-leg

**Found by** a model-run test of the sagas.

**How it showed.** One capture of an order succeeded, and turned `declined` while its sibling's answer was slow. The callback got 204. The order completed, the seller was paid money that never came, and `reconcile` exited 0.

**Cause.** A late fact was judged once, against the saga as it was at that moment, and dropped if it didn't fit. The success still waited in `CaptureGatherer`, so the step was open, and a failure fitted only a step that had succeeded.

**Fix.** Save first, and work the books out from what is saved. `Declines` keeps every decline of a capture, refund or payout in the history, whether it came as an answer, a callback or a row, and whatever its saga was doing.
A success that comes later is taken as that decline, in the command that settles the step. So the seller is never credited, and `CaptureGatherer` could stay as it was.
A checkout has a flag for a decline that came early, so other captures need no look-up.

A decline is known by its id, currency and amount, since an operation with other terms is another one. Keeping the ids in the step was the first idea. A reversal can be declined for days, and a checkout that a restore lost has no step.

**Cost.** A record in the history for each decline, and one look-up when a refund, reversal or payout succeeds. A step that ends this way has no `decline_code`. It waits for the level of 0.4, and the upgrade doesn't bring back a callback that was dropped.

**Test.** `FactsInAnyOrderTest` gives one leg's answers, failures, refunds, disputes and rows in 4,000 random orders, with repeats and losses, and compares the books with the gateway's totals. The simulation's `reconcile`, `split-books` and `upgrade-books` suites fail operations that have only just been made.
