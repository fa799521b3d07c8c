# A card number in the form of a short id was stored

**Found by** a model's reading of the fix for [uuids-taken-for-cards](uuids-taken-for-cards.md). **Fixed** in what people type.

**How it showed.** A reason with `cc30569309025904`, `cc4242424242424242122028` or `4242424242424242exp1228cvv` was saved. Those are also a span's id, an ObjectId and a ULID.

**Cause.** Every id in a standard form was masked before the search, in every field.

**Fix.** In reasons and notes, the search runs again with only UUIDs and long hashes masked.

**What has no fix.** In an id, a token or other metadata, the same text must pass. By our count, one random id of 16 hexadecimal digits in about four million passes for such a card, and its order would be refused on every attempt.
Nor can a card that [is also a barcode](card-number-is-stored.md) be refused: the two are the same digits, in the same field.

**Cost.** A note that quotes such an id is refused that rarely. Notes with twelve digits in a row are searched twice. The rule waits until every node runs 0.8.

**Test.** `TypedCardsTest`.
