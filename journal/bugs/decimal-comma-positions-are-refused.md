# decimal-comma-positions-are-refused

**Found by** a model's reading of the fix of [coordinates-are-taken-for-card-numbers](coordinates-are-taken-for-card-numbers.md).

**How it showed.** Some positions such as `40,587344, -73,468893` got 422 as metadata.

**Cause.** Only a point made a fraction, so these were 16 digits that stand alone.

**Fix.** A latitude and a longitude of 5 to 8 places each pass, if no other digits stand beside them but a date's or a time's.
Taking every comma for a decimal one would have let `3782,822463,10005` through. A first fix [knew too few ways to join the halves](comma-positions-are-still-refused.md).

**Cost.** Such a position's digits are a valid card number, so a card number that is cut and punctuated exactly like one passes, as it does with points. No way of writing cards does that.

**Test.** `CardNumbersTest.ordinaryNumbersPass`, with `aCardNumberIsFoundHoweverItIsWritten` as its guard.
