# closed-page-has-open-closing

**Found by** a model-run test of the books.

**How it showed.** A statement's first page was read before its period ended, and its last page after. That one said `closed`, with a closing balance that lacked later sales.

**Cause.** The first page fixes the entries of all pages, but `closed` was worked out for each page from the time alone.

**Fix.** A later page is `closed` only if a first page would now have the same entries.

**Cost.** One more read for each later page of an ended period.

**Test.** `EndedPeriodTest.aPageIsClosedOnlyIfItsStatementIsWhole`.
