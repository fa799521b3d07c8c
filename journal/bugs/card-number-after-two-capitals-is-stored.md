# card-number-after-two-capitals-is-stored

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** `MC5555555555554444`, `12.28.4242424242424242`, `12/28/30569309025904`, a number after `%22`, and `1.4242424242424242` were stored.

**Cause.** The fix of [ordinary-ids-taken-for-card-numbers](ordinary-ids-taken-for-card-numbers.md) passed whatever has the shape of an IBAN, a fraction or a path's id.

**Fix.** An IBAN that is as short as a card's number must have its own check digits. A fraction or an id that follows an expiry is none, and more escapes count as separators.

**What stays open.** `1.4242424242424242` is just how a program prints a fraction. Refusing it is what refused ordinary orders before.

**Test.** `CardNumbersTest.aCardNumberIsFoundHoweverItIsWritten`. `aCardNumberThatIsWrittenAsAFractionIsFound` is expected to fail.
