# two-gateways-file-has-false-differences

**Found by** a model-run test of the late-fact fixes. It is what the fix of [two-gateways-share-operation-ids](two-gateways-share-operation-ids.md) left.

**How it showed.** Two gateways numbered their operations alike. Both feeds as one file had 8 false `duplicate` differences in 120 sales.

**Cause.** `FileCheck` summed rows and entries by the operation's id alone. Two errors that cancelled under one id were not told apart either.

**Fix.** Rows with one id whose references name different checkouts or sellers are compared apart, each with its own owner's entries. This needs the file's `reference` column.
It left [fees, and twins outside a period](shared-fee-id-gives-false-difference.md).

**Cost.** The temporary files also hold each posting's owner.

**Test.** `FileCheckTest.twoGatewaysOperationsWithOneIdAreComparedApart`.
