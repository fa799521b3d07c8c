# restart-in-brownout-refuses-all

**Found by** a model-run test of [the comparison after a restart](all-old-disks-deny-sales.md), which causes it. **Open.**

**How it shows.** The gateway leaves 30% of its calls unanswered, and all nodes restart without a synchronous archive. Requests then get 503, and open payments wait: in three runs for 8, 18 and 21 s.
With a restart every 10 to 35 s, an earlier build served next to nothing until the brownout ended.

**Cause,** by reading. The comparison takes 10 to 20 reads in a row, and `RepeatedReads` sends a lost one again only after 4 s.

**Left to try.** Repeat a read sooner while a shard is in doubt. Nothing was built.

**Test.** `RolledBackTest.soDoesOneThatLosesEveryThirdRead` is expected to fail.
