# In some orders of events, a win doesn't give the reserve what it would have had

**Found by** a model-run test of [the reserves' new rule](../reserve-stories.md), on real processes. It compared 550 random stories, each with a twin that lacked the undone debit, and 15 differed. It is **open**.

| Order | The reserve | Cause | Left to try |
| --- | --- | --- | --- |
| A deferred leg has two disputes. One is allocated in part, the leg is released, and that one is won | 9,700 for 10,600 | A leg's story knows a dispute only by its amount, which the allocation breaks up | Name the dispute in these entries |
| A dispute is covered by its leg's pending funds. Another leg makes a debt, which a sale repays. The leg is released, and the dispute won | 4,600 for 1,000 | The shares that were forgone count from the debit, which touched no balance before the release | Count them from the release |
| Under 0.7.0, a refund and a dispute of one leg each empty the reserve. The dispute is won after the upgrade | 0 for 500 | Release 0.7.0 kept one sum for the leg, which goes to the oldest debit | None is known, since the split wasn't stored |

Ten of the 15 were reserves that end higher when debits of several legs overlap, which that entry lists as a limit. The books balanced in all. No test in the build shows these yet.
