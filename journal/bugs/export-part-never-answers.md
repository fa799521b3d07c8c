# export-part-never-answers

**Found by** a model-run test of the books.

**How it showed.** With more `parts` than ledger shards, the spare parts of an ended period never answered. `reconcile FILE --from` hung on them.

**Cause.** `Exchange` went on when the last of its shards had answered, which never happens with none.

**Fix.** With no shard to ask it goes on at once.

**Cost.** None.

**Test.** `EndedPeriodTest.aPartWithNoShardIsEmpty`.
