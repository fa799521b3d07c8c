# batch-of-fees-stalls-checkouts

**Found by** a model-run test of the books. It is **open**.

**How it shows.** The gateway writes 1,000,000 `fee` rows at once. For about 15 s checkouts take up to 7 s, and some get 429. Nothing is lost.

**Cause.** From reading: each row is its own command and outbox entry, `Matching` proposes them without a look at the outbox, and all go to one ledger shard.

**Why it is left.** A fixed cap for each round was weighed, and not built. Rows that wait 60 s are saved whole in each commit of progress, so with few shards a cap would put up to 200,000 rows into one command.
A sound fix counts the proposals in flight, and stops reading the feed.

**Test.** `MatchingTest.aBatchOfFeesIsNotProposedAllAtOnce` is expected to fail.
