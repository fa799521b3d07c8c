# comma-positions-are-still-refused

**Found by** a model-run test of the fix of [decimal-comma-positions-are-refused](decimal-comma-positions-are-refused.md), which left it.

**How it showed.** One in ten positions such as `52,520008,13,404950` still got 422, and so did those with a slash or a degree sign between their halves, or after a date.

**Cause.** The pattern knew only a space or a semicolon there, and took a date's digits for a card's.

**Fix.** Any few signs may join the halves, and the pattern is applied once dates are set aside.

**Cost.** A card number cut as `42,424242,42,424242` passes. It is that position, digit for digit.

**Test.** `CardNumbersTest.ordinaryNumbersPass`.
