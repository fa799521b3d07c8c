# row-with-extra-cell-stops-the-feed

**Found by** a model-run test of leads from reading the code.

**How it showed.** A fee's row had a comma in a cell that wasn't quoted. Reconciliation stood at that row for good, so a later chargeback was never booked, and its money could be paid out.

**Cause.** The CSV reader refused a row whose cell count differed from the header's, and the whole page went with it. That was meant for a page that is cut short, which a retry mends. But rows never change.

**Fix.** `FeedPage` makes such a row an `unknown_row` break and goes on. The same goes for a missing cell, and for a quote that is never closed, which takes the following rows into its cell: reading
resumes at the line that starts with the next `seq`. Booking a row with an extra cell was considered and dropped, since `USD,1,000` would be booked as 1. A page is still refused if its numbers
skip, or if it ends in a short row with no line end before its limit.

While there: a long id was cut inside a character, so it was read back from storage as another id and made two breaks. It is cut between characters.

**Cost.** One more pass over each row's cells, to look for a line break.

**Since then** [a strict parse](../feed-parser.md) has replaced these rules.

**Test.** `FeedReadingTest`: `noRowAndNoByteOrderMarkHidesTheNextRow`, `twoStrayQuotesHideNoRowBetweenThem` and `aLongIdIsStoredAsItWasRead`.
