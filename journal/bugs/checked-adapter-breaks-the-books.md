# checked-adapter-breaks-the-books

**Found by** a model-run test of the clients and connectors.

**How it showed.** `check-gateway` passed three adapters that each broke a stated rule. One left the reference out of a chargeback's row, one remembered requests by their references, and one declined a capture while another of its hold ran.

**Cause.** No check tried those rules.

**Fix.** `disputes` compares the row's reference with its capture's. `idempotency` sends a used reference under a new key, for each call. `limits` sends four captures of one hold at once.

**Cost.** The check makes some twenty more operations in the test account. An adapter that breaks one of these rules now fails it.

**Test.** `CarelessAdapterTest.aChargebacksRowMustHaveItsCapturesReference`, `aReferenceMustNotPassForAKey` and `aHoldsCapturesAreTriedAtOnce`.
