# line-break-in-cell-stops-the-feed

**Found by** a model-run test of the fixes to the clients and the console.

**How it showed.** A fee's text had a line break that wasn't quoted. The feed stood there for good, and a later chargeback's money was paid out.

**Cause.** [The fix for a stray comma](row-with-extra-cell-stops-the-feed.md) missed it: the rest of the row was read as a row with the wrong number.

**Fix.** A line that is no row is joined to the cell before it. At the end of a page it is still refused after a whole row, since that may be a proxy's error.

**Cost.** None.

**Test.** `FeedReadingTest.aLineBreakThatIsNotQuotedStaysInItsCell`.
