# unquoted-text-forges-a-row

**Found by** a model's reading of the fix of [quote-after-line-break-stops-the-feed](quote-after-line-break-stops-the-feed.md).

**How it showed.** In a unit test, an adapter quotes nothing, and a text in the feed's last row has a line that is a whole row with the next `seq`. That line is read as a row, in the place of the true next one.

**Cause.** The page is valid CSV with one more row.

**Fix.** No rule on the page's bytes can tell. So [every page's last row is asked for alone](../feed-parser.md), and a row that the gateway doesn't give that way is none. The text's own row becomes an `unknown_row`.

**Two texts together.** In the middle of a page, one text could open a quote that swallows a row, and another close it and imitate that row. That page is valid CSV with every `seq` in turn, and its last row is true.
But the true row's line is still in the bytes, so two lines start with its `seq`. Such a row and the one before it are now asked for alone as well.

**Cost.** One small request for each page with rows, and two for each text that imitates a row of its page. That includes a text that is rightly quoted, whose page has the same bytes.

**Test.** `FeedReadingTest.noRowComesFromTheLastRowsUnquotedText`, and the fuzz test `noTextStopsTheFeedOrHidesARowOrChangesItsMoney`, which now puts such texts in the last row too. `ForgedRowsTest` has the texts that work together.
