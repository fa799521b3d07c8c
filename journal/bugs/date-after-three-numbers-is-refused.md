# date-after-three-numbers-is-refused

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** `orders 4711 4712 4713 2027-01-07` was sometimes refused as a card number, though the manual says that dates pass.

**Cause.** The fix of [card-number-before-expiry-is-stored](card-number-before-expiry-is-stored.md) took a year after three groups of four for a card's last group. It also shortened the test's text to two numbers, which was wrong.

**Fix.** An ISO date up to 2039 that follows a space is a date. The test has its three numbers again.

**Cost.** A card passes if its last group is such a year, follows a space, and is joined to its expiry by dashes.

**Test.** `CardNumbersTest.noDateIsTakenForACardNumber`.
