# stray-errors-stop-a-feed-with-addresses

**Found by** a model-run test of the fix of [quote-after-line-break-stops-the-feed](quote-after-line-break-stops-the-feed.md), which caused it. No release has it.

**How it showed.** A feed of valid CSV had 1,500 unread rows with quoted lines such as `12, rue de Rivoli`, and the gateway refused 5% of requests. The feed stayed at row 1, and a later chargeback's money was paid out.
A limit of 25 requests a second did the same, and so did 100 rows without an amount.

**Cause.** `FeedPage` doubted a row if any later line began with the next `seq`, even inside quotes, or if it lacked its money. Each doubt cost a request, and one failed request threw the whole page away.

**Fix.** At a doubt, `FeedPage` checks whether the rest of the page is well-formed: clean quotes, the header's count of cells, each `seq` in turn, and no line break in the first seven cells. If so, it reads it as CSV.
Only the end of such a page can mislead: an unquoted text can make two records of the last row, and two stray quotes one record of the last two. If the end is in doubt, one request for the last row settles the whole page.

If a further request fails, the rows that are sure are handed over, and the iterator then throws `Settlements.Unfinished`, so no caller can take them for the feed's end.
`FeedReader` keeps them and goes on from there. `RecordedIdentity` uses them if they reach its first reference. It, `FeedWitness` and `check-gateway` otherwise count a failed read.

**Cost.** A page that isn't well-formed still costs a request for each doubtful row before its last flaw. An adapter that doesn't quote can have a forged row pass in the middle of a page, if it opens a quote that a later row's text closes: that page is valid CSV.

**Since then** [a strict parse](../feed-parser.md) has replaced these rules.

**Test.** `FeedReadingTest.aWellFormedPageCostsNoRequestForEachRow` and `aFurtherReadThatFailsKeepsTheSureRowsAndIsNotTheEnd`, and `FeedReaderTest.anUnfinishedPageMovesTheFeedOnAndIsNotItsEnd`.
