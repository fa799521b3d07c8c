# healthy-feed-holds-payouts-after-restart

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), on real processes. **Fixed.**

**How it showed.** All nodes restarted beside a healthy feed of 8,000 rows, which grew by 20 a second. Payouts were refused for 42 s.

**Cause.** The probe for a feed's end strides ahead by the feed's growth, and counts only once the feed gets there. A new reader took its whole first page for a second's growth, and the stride shrank by only a quarter a second.

**Fix.** A stride starts at no more than twice the rows that have come since the last probe. Going by the last page's rows alone made a busy feed's end 10 s old. Capping only the first probe of each series still left 12 s.

**Cost.** Sometimes one more probe of a busy feed.

**Test.** `FeedEndsTest`.
