# rate-limited-feed-is-never-read

**Found by** a model-run test of the fix of [cut-first-row-books-the-feed-again](cut-first-row-books-the-feed-again.md), which caused it.

**How it showed.** The feed served one request every 200 ms, and refused any that came sooner. No page was ever read. With answers that had no length or no last line break, restarted nodes sent no payment either, since they couldn't identify the gateway.
A slow adapter without that line break fell behind.

**Cause.** Each of the three second reads followed its first at once, and started over when it failed. And every page without a last line break had one.

**Fix.** A request that follows another in one read is tried again after pauses of 250 ms to 2 s. Release 0.4 kept the first answer for the next read instead, which [the strict parse](../feed-parser.md) has replaced.

**Cost.** Under such a limit a page takes a pause longer.

**Test.** `BrokenOffPagesTest.aFeedThatRefusesEveryRequestThatFollowsAnotherAtOnceIsReadToItsEnd`, `FeedReaderTest.aFeedThatAllowsNoBurstIsNamed`.
