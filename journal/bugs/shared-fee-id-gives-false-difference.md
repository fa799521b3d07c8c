# shared-fee-id-gives-false-difference

**Found by** a model's reading of the fix of [two-gateways-file-has-false-differences](two-gateways-file-has-false-differences.md). A model-run test then showed [a sale's form of it](period-file-adds-other-gateways-operation.md).

**How it showed.** One gateway's fee had the id of another's bank transfer, and a true file got a false difference. So did the file of a period, if a row's twin at another gateway lay outside it.
The cluster itself books both rightly, as `MatchingTest` shows.

**Cause.** `FileCheck` tells rows of one id apart by their checkout or seller, and only if the file has both. A fee has neither.

**Fix.** A fee's or bank transfer's type stands in for its owner. An entry outside the period counts only for a row of its own owner. Of several fees outside it, a row takes the one that it agrees with.
Two fees of one id in one file are still summed, since nothing in a file or an entry names the gateway.

**Cost.** None.

**Test.** `FileCheckTest.aFeeMayHaveTheIdOfAnotherGatewaysRow` and `alsoOfOneOutsideThePeriod`.
