# comparison-deposes-each-leader

**Found by** a model-run test of an upgrade from 0.2.2.

**How it showed.** The settlement feed was down while 2,000 orders of 50 legs were sold. After a restart of all nodes, checkouts were refused for 42 s or more.

**Cause.** A restarted shard compares the feed with its records before it serves. It looked up a page of 10,000 rows in one turn, and so lost its leadership. The next leader began the comparison anew.

**Fix.** `RollbackCheck.check` goes through a page in slices, and no other page of that feed is fetched meanwhile. A row's verdict doesn't depend on when it is reached, since an intent commits before its call is sent.

**Cost.** None outside a comparison. The same cluster now opens 17 s after its nodes start, of which they need 7 s to start.

**Test.** `BacklogTest.aRestartComparesFullPagesOfTheFeed`.
