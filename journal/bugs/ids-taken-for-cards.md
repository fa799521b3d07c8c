# ids-taken-for-cards

**Found by** a model's reading of the manual, and a model's review of a changed test. It is **open**.

**How it shows.** Some bare ids of 16 digits get 422. For a while, so did a few parcel numbers of 20 digits, which
passed for [a number that is joined to its expiry](card-number-is-stored.md).

**Fix,** for the parcel numbers. They pass with a carrier's check digit, after a word that names them, under any name in
`metadata` that isn't a note's, and as a capture's id. `CardNumbersTest.everyBarcodePassesEvenInANote` and
`TextRulesTest.aBareCardOfARareLengthIsRefusedUnlessItIsNamedAsSomethingElse` show it.

**Why the rest stays.** A request with such an id has the same bytes as one with a pasted card. A node must refuse both or
store both, and waiting tells it nothing more. A refusal can be mended with a prefix, while a stored card number can't be erased.

**Test.** `CardNumbersTest.everyParcelNumberOfTwentyDigitsPasses` is expected to fail.
