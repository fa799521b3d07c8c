# restore-fails-a-posted-remittance

**Found by** a model-run test of the operator's tools.

**How it showed.** All tax was remitted after a backup. The manual had the remittance repeated before the lost sales were sent again, so it was saved as `failed` for good. The tax that the authority had got read as held, and could be paid twice.

**Cause.** Refunds and payouts aren't failed by books that a restore has put back, but remittances were.

**Fix.** Until `recover --finish`, a remittance for which too little tax is held gets 503, and nothing is saved. The manual repeats them after the checkouts and before the refunds, which give tax back.
Posting it whatever the balance was the other idea, but the gateway has no record of remittances, so one that had failed would be posted too. Checking the balance before the write would let two that race save a failure.

**Cost.** A new command at level 3. Until the finish, a remittance that really is too large gets 503 in place of `exceeds_held`.

**Test.** `RepeatedFinanceTest.aRemittanceWaitsForTheSalesWhoseTaxItTook`.
