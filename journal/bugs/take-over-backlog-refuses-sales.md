# take-over-backlog-refuses-sales

**Found by** the take-over drill. **Partly fixed, and open.**

**How it showed.** Refusals lasted 85 s past the promotion, and `promote` gave up after 20 s on a slow feed.

**Cause.** The clients' repeats compete with new orders. The command had one call's patience.

**Fix.** `promote` now asks again for as long as the feeds make progress, and the drill runs it once.

**What is left.** The refusals. Letting captures go before new orders wasn't tried.

**Test.** `RecoverCommandTest.aPromotionWaitsForFeedsThatMakeProgress`. Only [the drill](../restoring-the-archive.md)
shows the backlog.
