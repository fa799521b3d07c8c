# declined-refunds-skew-fee

**Found by** a model-run test of the books.

**How it showed.** Forty refunds of 5 were pending on a leg with a fee of 10%, and every other one was declined. Those that stood gave back far from 10% of their sum.

**Cause.** A refund's fee and tax are fixed when it is reserved, so that the running total is in proportion. Taking some of them out again leaves the others' rounding behind.

**Fix.** A refund's own figures never change. When a leg's last pending refund has ended and its totals are more than a unit off, it gets a `rounding_returned` or `rounding_kept` entry. That is kept apart from the refunds' sum, and taken back once later refunds have made up for it.

**Cost.** Two new entry kinds, from the level of 0.4.

**Test.** `LateFactsTest.feeAndTaxGoBackInProportionWhicheverRefundsAreDeclined`, and `FactsInAnyOrderTest`.
