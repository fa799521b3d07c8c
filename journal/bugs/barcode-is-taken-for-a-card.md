# barcode-is-taken-for-a-card

**Found by** a model-run trial as a buyer.

**How it showed.** Of 200 valid barcodes each, 18 German, 22 Japanese and 21 British ones were refused as card numbers, and the order with them. So were 41 ids of 19 digits, and `parcel 30344005876079 lost`.
Yet `4111111111111111` passed as a checkout's id and as `shopper`, and was kept for ever.

**Cause.** The check took any length and range that some scheme has ever issued, and one number in ten has a valid check digit. Eight earlier fixes had each added a form to find or to pass over.
Ids weren't checked, since that rule would have refused too many.

**Fix.** The promise is smaller, and [stated](#the-rule). A number that stands alone counts only at 15 or 16 digits in a large scheme's range. Rarer cards count only with further evidence:
a card's groups, a word such as `card` before them, or the field `payment_method`. A number that ends a word or a fraction is an id. That is narrow enough for the ids of checkouts, refunds and payouts, and for `shopper`.
A request that was saved is still repeated, by `RulesForNew`.

| Option | Why not |
| --- | --- |
| Pass a number that has a valid EAN check digit | It mends one kind, and lets one card in ten of that length through anyway |
| A table of issuers' ranges | It must be bought and kept fresh, and most of Visa's and Mastercard's ranges are in use |
| Check sellers' ids too | A seller whose id looks like a card could never sell again, since another id is another account |

**Cost.** About one in fifty bare random ids of 16 digits is now refused as an id, and needs a prefix. These forms are no longer found, since ids, lists and coordinates have them too: 13 digits; a number right after `1.`, or after its expiry with nothing between.
These are found only after a word such as `card`, or as `payment_method`: a number run together with its expiry; digits in ones, twos, threes or odd groups; groups parted by commas or slashes; and a bare Diners or 19-digit number.

**The first fix gave up too much.** A model's reading of it found that it stored an American Express number typed in fours (`3782 8224 6310 005`), `Kartennr.4242 4242 4242 4242`, and a number with one space missing even right after `card`.
None of those can be a barcode, so they are refused again.

**Test.** `CardNumbersTest`, `TextRulesTest` and `RepeatedRequestTest`.

## The rule

| A number with a valid check digit | Is refused |
| --- | --- |
| 15 or 16 digits that begin as a large scheme's do: Visa, Mastercard, American Express, Discover, JCB, UnionPay or Mir | Unless it ends a word or a fraction, as in `order-4000…` |
| 14 to 19 digits of any scheme | Only in a card's groups, such as `3056 930902 5904`; right after a word such as `card` or `Visa`; or as `payment_method` |
| A large scheme's number in other groups than a card's, or run together with its expiry | Only right after such a word, or as `payment_method` |
| Any other, such as a barcode, a parcel's number, an IBAN or an id of 19 digits | Never |
