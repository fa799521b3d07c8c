# dated-refund-reason-is-refused

**Found by** a model-run test of the clients. A model's reading of the manual found the same in metadata.

**How it showed.** One in ten reasons such as "Parcel returned 2027-01-07 09:30" got 422 as a card number.

**Cause.** Any 12 to 19 digits with a valid check digit counted, however they were grouped and whatever they began with.

**Fix.** See [card-number-is-stored](card-number-is-stored.md): dates and times are passed over, and a number needs a card's grouping, first digits and length.

**Cost.** None.

**Test.** `CardNumbersTest.noDateIsTakenForACardNumber`, with 20,000 times in each of 11 forms.
