# undone-checkout-keeps-unseen-capture

**Found by** a model-run test of the sagas.

**How it showed.** A gateway listed no captures, and its search lagged 15 s. A capture's answer was lost, the shop canceled, and the leader died after the void. The checkout read `compensated` with the shopper still charged.

**Cause.** Once the hold was voided, `CallSafety.bar` took one search 2 s later for proof, with no margin, no canary, and whether or not the profile promised bounds.

**Fix.** That search waits the 30 s margin, and needs [the second witness](new-leader-trusts-lagging-search.md). With no bounds no wait proves anything, so the capture is sent again under its key. The gateway answers with the earlier operation, or declines because of the void.
The first plan was to leave those to an operator and to turn early captures off by a flag in the order. The replay needs neither.

**Cost.** With `lists_captures` false, a checkout that is undone while it may have a capture takes 30 s longer. With no bounds as well, the gateway sees a declined capture for each such leg.

**Test.** `AbsenceTest.aCheckoutIsUndoneOnlyWithTheCapturesThatTheSearchMisses`, with and without bounds, and with a capture that stays pending.
