# allocation-is-confirmed-before-it-posts

**Found by** a model-run test on real processes.

**How it showed.** Beside a cut link, balances lacked allocations that had got 200, and payouts of them failed for good.

**Cause.** The answer came once the checkout shard had committed, with the entry still in its outbox.

**Fix.** The answer, and a read, wait up to 2 s for the ledger. After that the write gets 504, and is sent again.

**Test.** `AllocationTest.aBalanceThatIsReadAfterItsAnswerHasItsCredit`.
