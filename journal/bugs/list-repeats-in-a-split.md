# list-repeats-in-a-split

**Found by** a model's reading of the manual and the journal.

**How it showed.** A search that is paged across a split repeats orders. It skips none.

**Cause.** The cursor's places are the parent's, so the child is read from its top.

**Fix.** The cursor remembers how far the search had got in each shard that has split since. That shard still has the old
records, so it is asked which of its heirs' hits it had shown. Translating the place into the child's history was
rejected, since it walks the whole map of copied positions for each page.

A search by a gateway's id finds one checkout as a rule, and keeps no such memory.

**Cost.** Such a page takes one more read for each forebear, and its cursor is longer.

**Test.** `PagedSearchTest.andThoseThatSplitsMoveBetweenPages`.
