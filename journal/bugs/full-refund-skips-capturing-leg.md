# full-refund-skips-capturing-leg

**Found by** a model's reading of the fix of [leg-neither-cancel-nor-refund](leg-neither-cancel-nor-refund.md).

**How it showed.** In simulation, one leg was sold and the other's capture was pending. A full refund gave back the first and read `succeeded`. The second was then charged, though it could no longer be canceled, and a repeat refunded nothing.

**Cause.** A full refund takes the legs that are sold. Only a refund of an amount waited for a capture.

**Fix.** It waits in the same way: it gets 503 and saves nothing while a leg that it covers is being captured. A leg that nobody has asked to capture is still left out, and can be canceled.

**Cost.** While a capture is pending, the order's other legs can be refunded only by naming their seller.

**Test.** `WaitingPaymentsTest.aFullRefundLeavesOutNoLegThatIsBeingCaptured`.
