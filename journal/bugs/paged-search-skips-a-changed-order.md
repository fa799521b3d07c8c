# paged-search-skips-a-changed-order

**Found by** a model-run test of 0.5.0.

**How it showed.** Orders that were refunded or captured between two pages were on neither, and both pages said
`complete`.

**Cause.** An order's place was the position of its last record, and a change moved it above the cursor.

**Fix.** The cursor keeps the end of each shard's history at the first page, and an order's place is its last record
before that. We first wanted the first record as the place, which needs no cursor. But the index of keys forgets a
record that is replaced between two checkpoints, so nothing can say which is first.

The first version still listed twice what was open at the first page and ended before the second, as a later model-run
test found. Such a saga now keeps its place in memory.

**Cost.** A cursor has a second number for each unfinished shard. To avoid repeats, an answer may read up to 2,048 more
keys for each stretch that it recalls. Past that, and during an upgrade, an order that changed may be repeated, but
never skipped.

**Test.** `PagedSearchTest`.
