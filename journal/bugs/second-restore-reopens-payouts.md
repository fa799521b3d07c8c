# After a second restore of one backup, a late copy ended a pause

**Found by** a model-run test of [an earlier fix](followed-412-undoes-a-pause-after-a-take-over.md), on real processes. No release had that code. **Fixed.**

**How it showed.** A resume of payouts took effect in a restored cluster, which was then lost too. The same backup was restored again, and an operator paused payouts. The resume's next attempt opened them.

**Cause.** Both successors counted their settings' versions from the same number, which came from the backup alone.

**Fix.** A successor's random id picks one of 4,096 ranges of versions, and to it a version of any other range is late. Two restores of one backup thus share a range once in 4,096 times. Ranges by the time of day would never meet, but they would outgrow the whole numbers that JavaScript reads exactly.

**Test.** `VersionsAfterRestoreTest`.
