# restore-gives-break-id-to-another

**Found by** a model-run test of restores.

**How it showed.** A break from after the backup had been charged to its seller. The same call was repeated after the restore, and charged another break to another seller. A lost late fact's id, given as `after`, skipped facts.

**Cause.** Both ids are counters, which went on from the backup's values, and the rows are found again in another order. Every new break has version 1, so `version` guarded nothing.

**Fix.** What a restored cluster opens belongs to a series of its own, from 1 to 999, which follows from the cluster's id and stands above the number: `b1-482000000007`. An id of another series gets 404, and as a cursor of the late facts 410.
A shard's reconciliation waits until its series is committed.

Skipping the numbers that the lost cluster may have used was the first idea. Nothing bounds them, and each number costs a bit in every image. A suffix would have broken programs that look for the id's digits.

**Cost.** Longer ids after a restore, one more read for each resolution and each later page of late facts, and a new form of both records at the level of 0.4. Two restores share a series once in 999 times.

**Test.** `RecoveryTest.theIdOfALostBreakOrLateFactNamesNoOther`.
