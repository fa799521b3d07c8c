# cut-header-spoils-a-read

**Found by** seed 810015 of `careless-feed-reconcile`, after the fix of [capped-feed-falls-behind](capped-feed-falls-behind.md).

**How it showed.** Twelve sound rows became `unknown_row` breaks, and their operations `missing_at_gateway`. A chargeback among them wasn't booked.

**Cause.** A read checks all its rows against the width of its last answer's header. That answer had been cut after `amount`, which is a valid header of an empty page.

**Fix.** `FeedRead` takes the width only from a header that something follows.

**Cost.** None.

**Test.** `BrokenOffPagesTest.anAnswerThatIsCutInItsHeaderSpoilsNoRowOfAnother`.
