# quote-after-line-break-stops-the-feed

**Found by** a model-run test of the feed, and its fuzzer.

**How it showed.** An adapter quoted nothing, and a description had a line break and then a quote that was never closed. The feed stopped there for good, and a later chargeback's money was paid out.
The fuzzer also had a row get the next one's amount, an address become a row, and a valid row become a break.

**Cause.** `FeedPage` guessed from one page where each row ends. Ten fixes had each added a rule, and most had caused the next bug. No rules can do it: two stray quotes and one quoted cell can be the same bytes.

**Fix.** The page is first cut into rows, and each is then parsed alone, so no quote reaches another row. A row's end is sure if it has its money, and exactly one later line starts with the next `seq`, which is the next line that looks like a row.
Otherwise the node asks for that row alone, with `limit=1`, and the answer shows how long it is. If the page doesn't go on with those bytes, it is refused and read again.

**What can't be told.** If an adapter doesn't quote, a text in the feed's last row can hold a whole, well-formed row with the next `seq`. That page is valid CSV with one more row, and is read so.
Only a further request for every page would show it. Likewise an unquoted reference can imitate the cells that follow it.

**Cost.** One request for each row whose end is in doubt, one after another, and a second at the page's end. Ordinary rows and usual texts cost none. That stopped feeds of valid CSV: see [stray-errors-stop-a-feed-with-addresses](stray-errors-stop-a-feed-with-addresses.md).

**Since then** [a strict parse](../feed-parser.md) has replaced these rules.

**Test.** In `FeedReadingTest`: `aTextInTheLastCellHidesNoRowAndSpoilsNone`, and `noTextStopsTheFeedOrHidesARowOrChangesItsMoney`, which reads 200,000 random feeds.
The older tests' adapter gave its whole page to every request. It now heeds `after` and `limit`, and two of them expect the true rows where they had accepted a hidden row or a break.
