# uuids-taken-for-cards

**Found by** a model-run test of long sales, in which it broke two audits.

**How it showed.** One random UUID in 18 million got 422 as a card number, on every attempt.

**Cause.** The filter takes `cc` before digits for a word that names a card, and `cc` is also hexadecimal. After such a word,
digits count in any grouping, so `cc` and the UUID's first groups passed for a card. The same held for a UUID after a real
word, as in `card-UUID`. The test of random ids tried 100,000, far too few to meet it.

**Fix.** `StandardIds` masks every UUID, ULID, ObjectId and hexadecimal hash before the patterns run. Most texts never get that
far, so the mask costs them nothing.

| Option | Why not |
| --- | --- |
| Drop the word `cc` | `cc4242…` is a real way to write a card, and `card-UUID` would still be refused |
| Exempt only a text that is one whole UUID | Shops add prefixes, and put ids into notes and URLs |
| Exempt NanoIDs and KSUIDs too | `visa-4242424242424242` is a well-formed NanoID. A random one needs 14 digits in a row, which happens less than once in 10^10, and then a card's word or place as well |

**Cost.** A card that is joined to `cc`, and that makes a run of exactly 16 or 24 characters, now passes for an id, [except in a reason or a note](card-in-the-form-of-an-id-is-stored.md).

A billion random UUIDs, a billion ULIDs and a billion ObjectIds then passed, with none refused.

**Test.** `CardNumbersTest.noIdInAStandardFormIsTakenForACard` fills the worst forms with digits, and so needs only thousands of tries.
