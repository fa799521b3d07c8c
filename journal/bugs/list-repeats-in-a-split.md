# list-repeats-in-a-split

**Found by** a model's reading of the manual and the journal.

**How it showed.** A search that is paged across a split repeats orders. It skips none.

**Cause.** The cursor's places are the parent's, so the child is read from its top.

**Open.** No fix was tried. The child would have to translate the parent's place.

**Test.** `OpenAnswersTest.aSearchThatIsPagedAcrossASplitRepeatsNothing` is expected to fail.
