# checked-adapter-pays-twice

**Found by** a model-run test of leads from reading the code.

**How it showed.** An adapter honoured `Idempotency-Key` only on authorizations. `check-gateway` passed it, and a payout and a refund whose answers were lost were made twice.

**Cause.** `idempotency` and `key_ttl` made only authorizations.

**Fix.** Both try each of the five calls. `idempotency` also sends a copy after the race is over.

**Cost.** The check makes more captures, refunds and payouts on the test account.

**Test.** `CarelessAdapterTest.keysAreTriedOnEveryCall`.
