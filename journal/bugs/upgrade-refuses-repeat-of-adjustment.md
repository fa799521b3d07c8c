# upgrade-refuses-repeat-of-adjustment

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** An adjustment and a hold that 0.3.0 had saved, with an IBAN in the reason, got 422 when they were repeated.

**Cause.** [The fix for card numbers](card-number-is-stored.md) began to check these reasons, without [the look for a saved request](upgrade-refuses-repeat-of-saved-order.md).

**Fix.** Adjustments, holds and resolutions go through `RulesForNew` too, and an IBAN is no card number.

**Cost.** None.

**Test.** `RepeatedRequestTest.soCanAHold`.
