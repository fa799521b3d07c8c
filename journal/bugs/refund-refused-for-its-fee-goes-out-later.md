# refund-refused-for-its-fee-goes-out-later

**Found by** a model-run test of 0.5.0.

**How it showed.** The client called a refund refused while its first copy was on the way. A pending refund then failed
and freed the fee, and that copy was paid.

**Cause.** The refusal was `invalid_field`, which clients take for final.

**Fix.** Refusals whose cause can pass have codes of their own: `exceeds_fee`, `exceeds_tax`, `exceeds_chargeback`,
`first_at_needed`, `clock_differs` and `wrong_operation`. The client takes only listed codes for final, so that of 0.5
is mended too.

**Cost.** A program that matched `invalid_field` for these must match the new codes. The status is still 422.

**Test.** `TrueRefusalsTest.aPartThatCanComeFreeAgainIsNoInvalidField`.
