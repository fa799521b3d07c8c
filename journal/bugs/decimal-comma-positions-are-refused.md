# decimal-comma-positions-are-refused

**Found by** a model's reading of the fix of [coordinates-are-taken-for-card-numbers](coordinates-are-taken-for-card-numbers.md).

**How it showed.** Some positions such as `40,587344, -73,468893` got 422 as metadata.

**Cause.** Only a point made a fraction, so these were 16 digits that stand alone.

**Fix.** A latitude and a longitude of 5 to 8 places each pass, if a space or a semicolon parts them and no other digits stand beside them.
Taking every comma for a decimal one would have let `3782,822463,10005` through. So a position whose halves only a comma parts is still tested.

**Cost.** Such a position's digits are a valid card number, so a card number that is cut and punctuated exactly like one passes, as it does with points. No way of writing cards does that.

**Test.** `CardNumbersTest.ordinaryNumbersPass`, with `aCardNumberIsFoundHoweverItIsWritten` as its guard.
