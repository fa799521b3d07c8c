# promotion-needs-a-flawless-store

**Found by** 1 of 1,000 seeds of the suite `take-over`. **Fixed.**

**How it showed.** `promote` got 503 for a minute, on a store that failed a tenth of its calls, while nodes joined and shards split. Nothing was lost.

**Cause.** A promotion lists every shard's bases, and then writes and reads a mark. It made each call once, so all had to succeed in one request. The more shards, the less likely that was. Only seven requests got as far as the store, and all seven failed there.

**Fix.** Each call repeats by itself, as the uploads do, for up to the 5 s that a request may take.

**A second cause** showed in 1 of the next 1,000 seeds, and in 1 of 60 of `take-over-finance`. Every shard must have judged the feeds under its present leader, and a leader let each unmatched row wait 5 s for its saga to end.
Leaders were changing more often than that. No saga ends in a standby, so its rows are now judged at once.

**A third cause** was that all shards had to be done at one moment. The node that is asked now keeps each shard's verdict, whatever the others answer. Keeping only those of a survey that had succeeded as a whole was tried first, and never ended either.
`promote` also waits for as long as more shards are being stored, so the tests on real processes run it once.

**Test.** `FlakyPromotionTest`.
