# null-payment-method-is-refused

**Found by** a model-run test of 0.5.0.

**How it showed.** A wholly funded order with `"payment_method": null` got 422.

**Cause.** Null counted as a given value, in every field.

**Fix.** In `payment_method` and `payment_methods` it means none. Elsewhere it is still refused: a null amount would otherwise capture everything.

**Cost.** None.

**Test.** `TrueRefusalsTest.aNullPaymentMethodIsNone`.
