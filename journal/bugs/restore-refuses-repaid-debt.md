# A lost repayment or write-off can't be repeated

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** It gets 409 at every step of the restore, so the seller pays the debt twice.

**Cause.** The route demands a debt of that size at the moment of the request, whatever the restore's stage. The lost work doesn't come back in an order that has one.

**Left to try.** Take finance's word until the resume, as an adjustment of tax does.

**Test.** `OpenRestoresTest.aLostRepaymentCanBeRepeated` is expected to fail.
