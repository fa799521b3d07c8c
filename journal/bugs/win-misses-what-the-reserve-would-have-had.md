# In some orders of events, a win didn't give the reserve what it would have had

**Found by** a model-run test of [the reserves' new rule](../reserve-stories.md), on real processes. It compared 550 random stories, each with a twin that lacked the undone debit, and 15 differed. The books balanced in all. **Two forms are fixed,** and the third has no fix.

| Order | The reserve | Cause | Fix |
| --- | --- | --- | --- |
| A deferred leg has two disputes. One is allocated in part, the leg is released, and that one is won | 9,700 for 10,600 | A leg's story knows a dispute only by its amount, which the allocation broke up | A debit keeps its whole amount beside what is allocated, and a win takes the allocation's reversal with it |
| A dispute is covered by its leg's pending funds. Another leg makes a debt, which a sale repays. The leg is released, and the dispute won | 4,600 for 1,000 | The shares that were forgone counted from the debit, which touched no balance before the release | What the funds covered counts from the release |
| Under 0.7.0, a refund and a dispute of one leg each empty the reserve. The dispute is won after the upgrade | 0 for 500 | Release 0.7.0 kept one sum for the leg, which goes to the oldest debit | None. Only the `reserve_drawn` entries tell the split. Those may have left a replica's disk, so `apply` can't read them |

Naming the dispute in an allocation's entries was the suggested fix. It would have changed public entries, and a win would still name none.

Ten of the 15 were reserves that end higher when debits of several legs overlap, which that entry lists as a limit.

**Cost.** One more number for each debit in a leg's story, and one more look-up when the funds of a leg with debits are released.

**Tests.** `ReserveOrdersTest.aDisputeThatIsAllocatedAndThenWonLeavesNothingBesideAnother` and `aDisputeThatPendingFundsCoveredRegainsNoShareOfAnothersDebt`.
