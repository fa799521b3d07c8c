# restore-fails-a-posted-remittance

**Found by** a model-run test of the operator's tools.

**How it showed.** All tax was remitted after a backup. The manual had the remittance repeated before the lost sales were sent again, so it was saved as `failed` for good. The tax that the authority had got read as held, and could be paid twice.

**Cause.** Refunds and payouts aren't failed by books that a restore has put back, but remittances were.

**Fix.** Until the resume a remittance is posted whatever tax is held, and the manual has only posted ones repeated. From then until `recover --finish`, one for which too little is held gets 503, and nothing is saved.
Our first fix gave that 503 from the start, and had remittances repeated after the sales. It [posted one that had failed](restore-posts-a-failed-remittance.md), and could keep one waiting whose tax a later failure had taken back.

**Cost.** A new command at level 3. Until the resume nothing checks a remittance's amount, and until the finish one that is too large gets 503 in place of `exceeds_held`.

**Test.** In `RepeatedFinanceTest`: `aRemittanceIsPostedBeforeTheSalesWhoseTaxItTookAreBack` and `oneThatComesAfterTheResumeWaitsForThem`.
