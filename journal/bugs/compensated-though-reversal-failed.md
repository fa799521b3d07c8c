# compensated-though-reversal-failed

**Found by** a model-run test of the sagas.

**How it showed.** A reversal succeeded and then failed while its checkout still waited for the void. The checkout went on to `compensated`, with the shopper charged.

**Cause.** A failed reversal always became an `under_refunded` break, which is only right once the checkout has ended.

**Fix.** While the checkout is open, the money goes back to `refunds_due` and the reversal gets its next attempt. The saved decline keeps a lagging search from offering the old operation as a success.

The step forgets the first operation, so the decline's record is what its row is matched with. Simply excusing that row was tried first, and missed a row with the wrong currency.

**Cost.** None.

**Test.** `LateFactsTest.aReversalThatFailsWhileItsCheckoutIsOpenIsMadeAgain`, and `FactsInAnyOrderTest`.
