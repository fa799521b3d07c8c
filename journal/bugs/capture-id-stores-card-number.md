# capture-id-stores-card-number

**Found by** a model-run test of 0.5.0.

**How it showed.** A card number as a capture's id was stored for ever. So it was as the id of a seller, platform leg,
hold, adjustment, remittance, run, schedule, key, webhook or gateway, and in `return_url`.

**Cause.** Only some fields were checked, and [0.5 had narrowed the forms](barcode-is-taken-for-a-card.md).

**Fix.** `CardCheck` covers those fields. It refuses again a number that is run together with its expiry, groups that
commas or slashes part, digits in ones, twos or threes, and a Visa number of 13 digits as a token. A seller who has an
account keeps its id. The new rules wait for the level of 0.6.

Bare numbers of 13, 14 and 19 digits still pass in free text. Valid barcodes, parcel numbers and ids have exactly those
digits, so no rule can refuse one and take the other.

**Cost.** A new seller whose bare id passes for a card needs a prefix, and so do a few bare ids of 19 to 24 digits.

**Test.** `TextRulesTest.nothingThatIsStoredMayBeACardNumber`, `CardNumbersTest` and `RepeatedRequestTest`.
