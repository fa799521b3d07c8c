# card-words-excuse-a-card-number

**Found by** a model-run test of [an earlier fix](card-number-is-stored.md).

**How it showed.** A card of a rare length, or one joined to its expiry, was stored after `card details:` or
`Diners Club`, and under the name `credit_card`.

**Cause.** Only the last word counted, and only a few whole names, so these seemed to name something else.

**Fix.** Such words and names now count as a card's. Not every name with `card` does, since gift cards have numbers of the same form.

**Cost.** None.

**Test.** `TextRulesTest.aBareCardOfARareLengthIsRefusedUnlessItIsNamedAsSomethingElse`.
