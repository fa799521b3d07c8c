# capped-feed-passes-on-a-short-account

**Found by** a model-run test of the fix of [checked-adapter-caps-feed-pages](checked-adapter-caps-feed-pages.md). It is **open**.

**How it shows.** An adapter gives at most 400 rows to a page, and its test account has 353. `check-gateway` passes, and a sale then opens 2,000 false breaks.

**Cause.** Such an adapter answers every request of the check as a right one does.

**Why it is left.** The check would have to make over 10,000 operations at the provider. Or nodes could take only an empty page for the feed's end, which changes the protocol, and every proof that rests on that end. Neither was tried.

**Test.** `CarelessAdapterTest.alsoWhileTheFeedIsShorterThanThat` is expected to fail.
