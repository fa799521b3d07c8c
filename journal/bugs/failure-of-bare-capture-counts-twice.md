# failure-of-bare-capture-counts-twice

**Found by** a model-run test of the fix of [resolved-failure-row-is-taken-twice](resolved-failure-row-is-taken-twice.md), which left it.

**How it showed.** A capture's own row had no reference, nor had its failure's, and the read of its id got 404. The failure's row became a break, the callback was booked beside it, and after the write-offs `reconcile` passed with clearing too low.

**Cause.** Beside its operation's break, the row was taken for an outside operation's failure. Only unknown rows were paired with the failures of other shards.

**Fix.** Any break of a failure's row that names no owner is paired, and taken back. Its owner counts it in the gateway's balance, and no longer the shard that opened it, since only the owner hears of that after a split.

**Cost.** The closed break reads as an unknown row with the direction `none`, and its `detail` has the row's type.

**Test.** `MatchingTest.unlessAnotherShardBooksThatFailure`.
