# card-number-is-stored

**Found by** a model-run test of the clients.

**How it showed.** A whole card number was saved, and shown again, if it stood after another number (`12/28 4242 …`) or in a text with no space that began with a letter (`pan=4242…`).

**Cause.** `CardNumbers` tried only the start of each run of digits, and took any text without a space for a token. The reasons of holds, adjustments and resolved breaks weren't checked at all.

**Fix.** It tries every group of digits as a start. Only single words are exempt: an id with a prefix and an underscore, a UUID, a hash, a date, a time and a phone number with a plus. More starts mean more false
alarms, so a number must also be grouped as a card's is, and have a scheme's first digits and length. In `payment_method` any scheme counts. The finance team's reasons and notes are checked too.

A stricter rule would have refused the repeat of an order that 0.3.0 had saved. See [upgrade-refuses-repeat-of-saved-order](upgrade-refuses-repeat-of-saved-order.md).

**What is left.** A bare 16-digit id that begins as a card does can't be told from one, and one in ten is refused. [More fields are checked since](capture-id-stores-card-number.md). [barcode-is-taken-for-a-card](barcode-is-taken-for-a-card.md) later narrowed the rule, and applied it to ids.
Numbers that 0.3.0 stored stay in the history.

**Bare numbers of 13, 14 and 19 digits** share their lengths with barcodes and ids. In what people type, `BareNumbers` now
refuses one unless it has a barcode's check digit, or a word before it names it as something else. In `metadata`, only
names such as `note` and `card` count as typed. We first meant to refuse them everywhere, but that would turn away about
one order in a hundred of a shop whose ids are random 63-bit numbers.

One such card in ten has a barcode's check digit by chance. It is the very text of a barcode, which must pass, so no rule can refuse it.
That is **open**, and `OpenAnswersTest.aCardThatIsAlsoABarcodeIsRefused` is expected to fail. The check digit once excused 19, 23
and 24 digits too, where no barcode has to pass. `CardNumbersTest.aBarcodesCheckDigitExcusesNoCardOfAnotherLength` holds that fix.

**Cost.** A value such as `order-4000123412341234`, with a dash, may be refused where it passed before.

**Test.** `CardNumbersTest.aCardNumberIsFoundHoweverItIsWritten`.

**What passes in 0.7.0.** A few cards have the 13, 14 or 19 digits of a barcode or an id, or 20 with their expiry. In a reason or a note, such a number passes if it has a barcode's length and check digit,
or follows a word that names it. In `metadata`, a name such as `tracking` does as well, but not one such as `note` or `comment`. A seller who has an account keeps its id, and an operator's URLs, secrets and gateway references are taken as they are.
