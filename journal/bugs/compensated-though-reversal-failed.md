# compensated-though-reversal-failed

**Found by** a model-run test of the sagas.

**How it showed.** A reversal succeeded and then failed while its checkout still waited for the void. The checkout went on to `compensated`, with the shopper charged.

**Cause.** A failed reversal always became an `under_refunded` break, which is only right once the checkout has ended.

**Fix.** While the checkout is open, the money goes back to `refunds_due` and the reversal gets its next attempt. The saved decline keeps a lagging search from offering the old operation as a success.

The step forgets the first operation, so the decline's record is what its row is matched with. Simply excusing that row was tried first, and missed a row with the wrong currency.
A recorded load then showed the leg going from `reversed` back to `captured`. It stays `reversed`, as a refund that comes back stays `succeeded`, and only the checkout's status says that the shopper has the money.

**Cost.** A mark in a step's stored form, from the level of 0.4.

**Test.** `LateFactsTest.aReversalThatFailsWhileItsCheckoutIsOpenIsMadeAgain`, and `FactsInAnyOrderTest`.
