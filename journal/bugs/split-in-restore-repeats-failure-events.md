# split-in-restore-repeats-failure-events

**Found by** a model-run test of [the fix that holds lost failures' events back](restored-refund-returns-before-it-succeeds.md), which caused it.

**How it showed.** A restored cluster was split before the resume. Each lost failure that moved had its event twice, with one id.

**Cause.** The child announced the failure when its checkout was sent again, and the parent announced its own copy at the resume.

**Fix.** The parent announces the waiting failures that it gives away, in the commit that does so, and later only its own. The child copies them as announced.
Leaving them to the child would lose the events of those that nobody sends again, since a child has no list of the late facts that it inherits.

From the level of 0.5 the child [is given that list](restored-refund-returns-before-it-succeeds.md).

**Cost.** Below that level, if such a checkout is sent again after the split, its failure's event comes first, as it did before that fix, and a refund's names no seller. A split of a shard that was once restored reads the late facts that it hasn't told.

**Test.** `RestoredEventsTest.aSplitBeforeTheResumeLeavesEachOneEvent`.
