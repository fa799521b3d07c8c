# canceled-run-lists-other-groups

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A canceled run of one group listed sellers of other groups as unpaid, and amounts that they had to keep.

**Cause.** The API node judged raw balances by a part of the rule.

**Fix.** The shard answers from `Dues`. Until an upgrade ends, the list still goes by balances, since an old shard can tell nothing else.

**Test.** `DividedRunTest.aCanceledRunListsOnlyWhatItWouldHavePaid`.
