# ids-taken-for-cards

**Found by** a model's reading of the manual, and a model's review of a changed test. It is **open**.

**How it shows.** Some bare ids of 16 digits get 422. Since [a number that is joined to its expiry](card-number-is-stored.md) is refused again, so do a few parcel numbers of 20 digits.

**Why it stays.** Such a value has the very digits that a card has, so no rule can tell them apart. A refusal can be mended with a prefix, while a stored card number can't be erased.

**Test.** `CardNumbersTest.everyParcelNumberOfTwentyDigitsPasses` is expected to fail.
