# first-row-without-id-hides-feed

**Found by** a model-run test of the books.

**How it showed.** The feed's first row had an empty id. Every capture became a break as `missing_at_gateway`, and no chargeback was booked.

**Cause.** A feed is named by its first row's id, and the empty name stands for a feed with no rows. The gateway's identity had the same mistake, so such a gateway was known only by its address.

**Fix.** `Settlements.Row.mark` falls back on the row's other cells. A cluster saves such a mark only at the level of 0.4, since an older node would take it for another gateway's and stop.

**Cost.** None.

**Test.** `FeedReaderTest.aFeedWhoseFirstRowHasNoIdIsRead`.
