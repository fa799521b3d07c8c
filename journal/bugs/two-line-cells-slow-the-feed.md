# two-line-cells-slow-the-feed

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** Each of a page's 9,900 rows had a quoted cell of two lines. After a restart, a payout in doubt was open for 81 s and more.

**Cause.** Since the fix of [quoted-line-break-stops-the-feed](quoted-line-break-stops-the-feed.md), the whole page was decoded and searched for each such row.

**Fix.** That is done only for a cell with a line that begins with the next `seq`.

**Cost.** None.

**Test.** `FeedReadingTest.aPageOfTwoLineCellsIsNotSearchedForEachRow`.
