# coordinates-are-taken-for-card-numbers

**Found by** a model-run test of the fixes to card numbers.

**How it showed.** One in eight positions such as `40.721265,-73.904123` got 422 as metadata, and one in ten rates below 1 of 18 places.

**Cause.** [A fix](card-number-after-two-capitals-is-stored.md) tested 15 or 16 digits that stand alone in any groups, as 0.3.0 did. Fractions below 1 were passed over only up to 17 places.

**Fix.** Fractions of 5 to 12 places are passed over, and those below 1 however long.

**Cost.** None.

**Test.** `CardNumbersTest.ordinaryNumbersPass`.
