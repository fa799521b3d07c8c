# large-bank-transfer-is-never-booked

**Found by** a model-run test of the books.

**How it showed.** A transfer of IDR 20 billion to the platform's bank became a break with no amount. Resolving it as `out` posted nothing, `gateway:clearing` stayed wrong for good, and `reconcile` passed.

**Cause.** Two mistakes. The feed applied the limit of one payment, 12 digits, to every row, though a transfer is the sum of many. And a break whose amount couldn't be read was resolved as if its amount were 0.
So a row with `12.50`, or with a bad currency, did the same.

**Fix.** Fees, transfers and unknown rows may have 18 digits. A row with no readable amount is resolved as `in` or `out` only with `amount` and `currency`, and gets 422 without them. Refusing alone would have left no way
to mend clearing, which no adjustment may touch.

**Cost.** Two optional fields, and a form of the command that waits for the level of 0.4. A break that 0.3.0 resolved with no amount can't be resolved again.

**Test.** `BreakResolutionTest`, and `FeedReadingTest.aRowThatIsNotUnderstoodKeepsWhatMoneyCanBeRead`.
