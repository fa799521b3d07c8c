# quoted-line-break-stops-the-feed

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** Row 11 had a rightly quoted cell whose second line was "12, High Street". The feed stopped, or the text counted as row 12, and a chargeback was never booked. 0.3.0 read that page.

**Cause.** The handling of unclosed quotes went on at any line in a cell that began with the next `seq`, without asking whether the quote was closed. And an unquoted line with that `seq` and many commas still passed for a row.

**Fix.** A record with the right number of cells, whose quotes are closed, and which the next row or the page's end follows, is taken as it is. An unquoted line is a row beyond doubt only if it has an amount in its place.

**Cost.** Rows between two stray quotes at the end of a page are seen only at the next read.

**Test.** In `FeedReadingTest`: `whatIsQuotedRightlyIsTextThoughItLooksLikeARow`, and `theRestOfACellIsNoRowThoughItBeginsWithANumber`.
