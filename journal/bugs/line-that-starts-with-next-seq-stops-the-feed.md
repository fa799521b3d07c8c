# line-that-starts-with-next-seq-stops-the-feed

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** An adapter didn't quote a line break, and the cell went on with "12, High Street" in row 11, or with any number and many commas. The feed stopped for good, or the text counted as row 12 and the real one, a chargeback, was passed over.

**Cause.** The fix of [line-break-before-number-stalls-the-feed](line-break-before-number-stalls-the-feed.md) changed only how a page's end is found. The reader still took any such line for a row.

**Fix.** A line with too few cells is no row if another line has the same `seq`, or if the adapter says that there is no such row. A line with another number is one only if it has an amount in its place.

**Cost.** One more request for a page that ends in a short row. If the real row is written between those two requests, the text is still taken for it, and becomes a break.

**Test.** In `FeedReadingTest`: `theRestOfACellIsNoRowThoughItBeginsWithANumber` and `aLineBreakInTheFeedsLastCellHoldsNoRowUp`.
