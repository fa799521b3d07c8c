# restart-in-brownout-refuses-all

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), which causes it. **Fixed.**

**How it showed.** The gateway leaves 30% of its calls unanswered, and all nodes restart without a synchronous archive. Requests then get 503, and open payments wait: in three runs for 8, 18 and 21 s.
With a restart every 10 to 35 s, an earlier build served next to nothing until the brownout ended.

**Cause,** by reading. The comparison takes 10 to 20 reads in a row, and `RepeatedReads` sends a lost one again only after 4 s.

**Fix.** While its shard waits for a feed, each request for rows is sent again after 0.2, 0.6, 1.4 and 3 s, until one copy gets 200 (`HedgedRequest`). A 429 ends the copying.

**Wrong guesses.** We first repeated whole reads sooner, and the test still failed. We blamed a node's first call to its gateway, but that had been mended meanwhile.
By reading, one read is up to three requests in a row, so a gateway that loses every third can spoil each copy of it.

**Test.** `RolledBackTest.soDoesOneThatLosesEveryThirdRead`.
