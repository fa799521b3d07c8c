# quoted-carriage-return-stops-the-feed

**Found by** a model-run test of the feed, and its fuzzer.

**How it showed.** A rightly quoted last cell had a carriage return with no line feed after it. The feed stopped there for good, and a later chargeback's money was paid out.

**Cause.** The CSV library's strict parser took the row's own line feed for the second half of that line break, and ran the row into the next.

**Fix and cost** are those of [quote-after-line-break-stops-the-feed](quote-after-line-break-stops-the-feed.md). The feed no longer uses that parser.

**Since then** [a strict parse](../feed-parser.md) has replaced these rules.

**Test.** `FeedReadingTest.aTextInTheLastCellHidesNoRowAndSpoilsNone`.
