# quoted-reference-takes-next-rows-place

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** The last row, 11, had a rightly quoted reference whose second line was "12, High Street". That text became row 12, and the real one, a chargeback, was never read.

**Cause.** The fix of [two-stray-quotes-book-next-rows-amount](two-stray-quotes-book-next-rows-amount.md) distrusted such a record at a page's end, and then trusted the text inside it.

**Fix.** The record becomes one `unknown_row`, and no row comes from inside it. The next read shows whether row 12 exists.

**Cost.** That one row needed an operator, though it was valid, until [the gateway was asked where it ends](quote-after-line-break-stops-the-feed.md).

**Test.** `FeedReadingTest.noRowComesFromInsideTheLastRowsQuotedReference`.
