# ordinary-ids-taken-for-card-numbers

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** Up to one in five of analytics ids, floats, IBANs, tracking numbers and URLs got 422 as metadata. 0.3.0 took them.

**Cause.** [The fix for card numbers](card-number-is-stored.md) joined any groups of three digits or more, wherever they began.

**Fix.** Groups must be those of a card: fours, or 4, 6 and the rest. Decimals, IBANs, the US Postal Service's numbers and short numbers in a path are passed over.

**Cost.** A card number in odd groups, such as 9 and 7, is found only if no other number stands beside it.

**Test.** `CardNumbersTest.ordinaryNumbersPass`.
