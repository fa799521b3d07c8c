# line-break-in-last-row-stalls-the-feed

**Found by** a model-run test of the fixes to feed rows and card numbers.

**How it showed.** The feed's last row had a line break in its last cell, unquoted. The chargeback before it wasn't booked until another row came, and its money was paid out.

**Cause.** The fix of [line-break-in-cell-stops-the-feed](line-break-in-cell-stops-the-feed.md) refused a page that ends in a line which is no row, since that may be an error in place of further rows.

**Fix.** The node asks for the next row. If there is none, the page lacks nothing, and is read.

**Cost.** One more request for such a page.

**Test.** `FeedReadingTest.aLineBreakInTheFeedsLastCellHoldsNoRowUp`.
