# cut-first-row-books-the-feed-again

**Found by** a model-run test of the gateway's feed. The fix of [answer-ended-by-close-is-lost](answer-ended-by-close-is-lost.md) had opened the way.

**How it showed.** An adapter's answers had no length, and one broke off inside row 1. Every shard took the feed for a new one, and again at the next whole answer. 20 sales of 1,000 gave 40 `duplicate` breaks, and clearing read 60,000.
A chargeback that was cut in the last row of a full page became an `unknown_row`. In a unit test, a cut in a last column of amounts gave a smaller amount, and one in `created_at` or between two rows passed for the feed's end.

**Cause.** A page's last row was taken to end where the page did. And one reading of row 1 was enough to name a new feed, which is meant for a simulator that has started empty.

**Fix.** Each of three rules stops the first case.

- A page that only the connection's close has ended is read twice, and the longer counts.
- A page's last row is asked for alone, since a proxy can give a cut answer a length. If it differs there, the page ends before it, and isn't the feed's end.
- Another first row counts only when two answers in a row give it.

A page that is cut between two rows is valid CSV, and in 0.4 passed for the feed's end until the next poll. Asking again at once had [cost too much](rate-limited-feed-is-never-read.md). Now [the end counts once two polls have shown it](../feed-parser.md#confirming-the-end).

**Cost.** An adapter that gives no length serves each page twice. The feed vouches for a time that is a second older. A new reader of the feed asks for row 1 twice.

**Test.** `BrokenOffPagesTest.anAnswerThatBreaksOffGivesNoWrongRowAndNoEnd` cuts at every byte. `FeedReaderTest.anEndThatOnlyOneAnswerShowsIsNotBelieved` and `aMarkThatOnlyOneReadGivesNamesNoFeed`, and the simulation's `careless-feed-reconcile` suite.
