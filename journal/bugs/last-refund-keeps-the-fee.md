# last-refund-keeps-the-fee

**Found by** a model-run test on real processes.

**How it showed.** Of 5,000 with a fee of 500, 4,800 was refunded with `"fee": 0`, and then all the rest. The seller was left owing part of the fee.

**Cause.** A refund's fee and tax can't be more than its amount.

**Fix.** What has no room goes back in a `rounding_returned` entry, which is undone if a refund fails. The suite `carts` had expected the fee to be kept, and now expects it back.

Two [other](last-refund-with-a-share-keeps-the-fee.md) [forms](refund-without-tax-returns-no-fee.md) were found later.

**Test.** `FundedLegTest`.
