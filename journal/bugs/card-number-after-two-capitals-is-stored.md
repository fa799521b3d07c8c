# card-number-after-two-capitals-is-stored

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** `MC5555555555554444`, `12.28.4242424242424242`, `12/28/30569309025904`, a number after `%22`, and `1.4242424242424242` were stored.

**Cause.** The fix of [ordinary-ids-taken-for-card-numbers](ordinary-ids-taken-for-card-numbers.md) passed whatever has the shape of an IBAN, a fraction or a path's id.

**Fix.** An IBAN that is as short as a card's number must have its own check digits. A fraction or an id that follows an expiry is none, and more escapes count as separators.

`1.4242424242424242` is also just how a program prints a fraction, and at first we let it pass. We then weighed passing only what is the exact print of a double, but about half of all numbers after `1.` are.
A stored card number can't be erased and a refusal loses nothing, so now only fractions below 1, or of up to 12 places, pass whatever their digits. A number of 15 or 16 digits that stands alone is found in any groups, as in 0.3.0.

**Cost.** A few in a hundred of the other fractions get 422.

**Test.** `CardNumbersTest.aCardNumberIsFoundHoweverItIsWritten`.
