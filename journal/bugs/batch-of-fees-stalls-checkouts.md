# batch-of-fees-stalls-checkouts

**Found by** a model-run test of the books.

**How it showed.** The gateway wrote 1,000,000 `fee` rows at once. For about 15 s checkouts took up to 7 s, and some got 429. Nothing was lost.

**Cause.** From reading: each row is its own command and outbox entry, `Matching` proposed them without a look at the outbox, and all go to one ledger shard.

**Fix.** A leader has the commands of at most 1,000 rows in flight, and books no more fees while its outbox has 4,000 entries. The feed isn't read on while [too many rows wait](../bounded-reconciliation.md).

In one run of three cold nodes, a million fees were then booked in 16 s. No checkout was refused meanwhile, the median took 47 ms, and the slowest 1.1 s.

**Test.** `MatchingBacklogTest.aBatchOfFeesIsBookedAFewAtATime`.
