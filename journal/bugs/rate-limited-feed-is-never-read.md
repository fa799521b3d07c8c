# rate-limited-feed-is-never-read

**Found by** a model-run test of the fix of [cut-first-row-books-the-feed-again](cut-first-row-books-the-feed-again.md), which caused it.

**How it showed.** The feed served one request every 200 ms, and refused any that came sooner. No page was ever read. With answers that had no length or no last line break, restarted nodes sent no payment either, since they couldn't identify the gateway.
A slow adapter without that line break fell behind.

**Cause.** Each of the three second reads followed its first at once, and started over when it failed. And every page without a last line break had one.

**Fix.** The first answer is kept, and the next read's counts as the second. A last row that has all its cells, and one after its amount, isn't asked for again, since a cut can't have changed what is read of it.

**Cost.** Up to 16 pages in memory for each feed. A page with a length that is cut in `created_at` passes for the feed's end until the next poll, as it did in 0.3.
A feed that has no column after the amount, no last line break and such a limit is read on, but is known to be at its end only after a poll that brings no new row.

**Test.** `BrokenOffPagesTest.aFeedThatRefusesEveryFurtherRequestIsReadToItsEnd`, `FeedReaderTest.aFeedThatAllowsNoBurstIsNamed`.
