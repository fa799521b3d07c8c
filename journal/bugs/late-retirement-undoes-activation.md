# late-retirement-undoes-activation

**Found by** a model-run test of the clients and the console.

**How it showed.** A call retired a gateway that was retired already. The gateway was then activated, and that call's late copy retired it again, though it had the same `Tpay-Request-Id`.

**Cause.** Only the late copy found a retirement due, and that way had a first step with an id of its own.

**Fix.** The first write has one id on both ways.

**Cost.** None.

**Test.** `LateCopiesTest.aCopyOfARetirementThatWasNotDueRetiresNothing`.
