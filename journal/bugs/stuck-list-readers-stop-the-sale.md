# stuck-list-readers-stop-the-sale

**Found by** a model-run test on three nodes of one core.

**How it showed.** With 31,000 checkouts open at a slow gateway, twenty reads a second of `/v1/stuck-checkouts` cut the accepted share to 41%, and cost eight shards their leaders.

**Cause.** Both stuck lists bypassed the budget for bulk reads. Each request went through every open call in one turn, and a leader served all the reads of a round in one turn too.

**Fix.** The lists wait for the budget. All queries that wait at a shard share one walk over its open sagas, which runs in slices and is followed by a rest. A round's reads are served in slices.

**A trap.** The lists are gathered by a tree of nodes that waits 400 ms for each level. A sliced walk can take longer, and its shard would have been shown as silent in just the brownout for which the list exists. So the tree now waits up to 3 s more for these lists, but only for nodes that are in touch, so that a dead node slows no answer.

**Cost.** In that test every order is now accepted, with a p99 of about 120 ms in place of 10 ms, and a reader waits about 2 s for its answer. A list is no longer of one instant, so it may show a payment that has just ended.

**Test.** `BacklogTest.readersOfTheStuckListShareAWalkAndSeeEveryCheckout`. It fails without the budget. The simulation doesn't charge for unpacking a saga in memory, so only the run on real nodes shows what the slices gain.
