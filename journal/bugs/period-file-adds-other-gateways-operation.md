# period-file-adds-other-gateways-operation

**Found by** a model-run test of the late-fact fixes. It is what the fix of [two-gateways-file-has-false-differences](two-gateways-file-has-false-differences.md) left.

**How it showed.** Two gateways numbered their operations alike. A true file of a period had a false `wrong_amount` for each id that the other gateway had used before it.

**Cause.** Owners were told apart only if the file itself had the id twice.

**Fix.** That of [shared-fee-id-gives-false-difference](shared-fee-id-gives-false-difference.md): an entry outside the period counts only for a row of its own owner.

**Cost.** None.

**Test.** `FileCheckTest.alsoOfOneOutsideThePeriod`.
