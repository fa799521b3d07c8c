# remittance-of-held-tax-fails

**Found by** a model's reading of the code, and a model-run test of the operator's tools.

**How it showed.** A remittance of tax that was held all along was saved as `failed`, if a sale and its refund were
posted while it was being decided.

**Cause.** The tax that is held is taken from two reads of all ledger shards: the first one's credits less the second
one's debits. That is never too much, but here it had the refund without its sale.

**Fix.** The same reads give an upper bound too. While the amount lies between the two, the node reads again.
Adjustments of tax take the same path.

**Cost.** After 3 s of that, the request gets 503.

**Test.** `TrueRefusalsTest.taxThatComesAndGoesDuringARemittanceDoesNotFailIt`.
