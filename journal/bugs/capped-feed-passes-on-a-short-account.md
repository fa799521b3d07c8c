# capped-feed-passes-on-a-short-account

**Found by** a model-run test of the fix of [checked-adapter-caps-feed-pages](checked-adapter-caps-feed-pages.md).

**How it showed.** An adapter gave at most 400 rows to a page, and its test account had 353. `check-gateway` passed, and a sale then opened 2,000 false breaks.

**Cause.** Such an adapter answers every request of the check as a right one does.

**Fix.** The check can't see such a cap, so nodes no longer mind one. [A short page is the end](../feed-parser.md) only if it is empty, or the gateway has served a longer one. That is exact for any fixed cap on rows, and needs no change to the protocol.

**Cost.** One more request after a page that is the longest so far.

**Test.** `BrokenOffPagesTest.aPageThatTheAdapterHasCappedIsNotTheEnd`, and the simulation's `careless-feed-reconcile` suite.
