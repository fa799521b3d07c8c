# line-break-before-number-stalls-the-feed

**Found by** a model-run test of the books.

**How it showed.** The last cell of the feed's last row went on with "12, High Street" on a new line. The page was refused until another row came, and a chargeback before it wasn't booked.

**Cause.** The fix of [line-break-in-last-row-stalls-the-feed](line-break-in-last-row-stalls-the-feed.md) took any line that starts with a number and a comma for a row, and overlooked a page without a last line break.

**Fix.** A line is a row only if it has the next `seq`.

**Cost.** One more pass over each page.

**Test.** `FeedReadingTest.aLineBreakInTheFeedsLastCellHoldsNoRowUp`.
