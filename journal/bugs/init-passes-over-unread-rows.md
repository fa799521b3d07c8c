# `init` passed over an earlier cluster in rows that it hadn't read (fixed)

A model's review of the Stripe connector found it by reading. `init` searched the newest 10,000 rows at Stripe, and the first and last
10,000 at an adapter. If those showed no cluster, it founded one, which would charge a lost cluster's repeated orders again.

The search now says how far it reached. A feed of 10,000 rows or more that shows no cluster gets 422 `unreadable_feed`, and needs
`--ignore-earlier-cluster`. Reading everything was no choice, since Stripe gives 100 transactions a request. The cost is that flag, for
every account with a long past.

`EarlierClusterTest.aFeedThatIsTooLongToSearchNeedsTheOperatorsWord` shows it. The case that expected a cluster to be founded on
five million unread rows asserted the bug, and now has 9,999.
