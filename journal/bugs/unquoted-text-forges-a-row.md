# unquoted-text-forges-a-row

**Found by** a model's reading of the fix of [quote-after-line-break-stops-the-feed](quote-after-line-break-stops-the-feed.md). It is open.

**How it showed.** In a unit test, an adapter quotes nothing, and a text in the feed's last row has a line that is a whole row with the next `seq`. That line is read as a row, in the place of the true next one.

**Cause.** The page is valid CSV with one more row.

**What was tried.** No rule on the page's bytes can tell. Asking for every page's last row alone would, at a further request for each poll. That wasn't built.

**Test.** `FeedReadingTest.noRowComesFromTheLastRowsUnquotedText`, which is expected to fail.
