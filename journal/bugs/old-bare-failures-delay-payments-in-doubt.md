# old-bare-failures-delay-payments-in-doubt

**Found by** a model-run test of the fixes to the books.

**How it showed.** The feed's last page had 300 failures' rows without a reference, and a read took 300 ms. After a restart, a payout in doubt was open for 94 s.

**Cause.** Since the fix of [resolved-failure-row-is-taken-twice](resolved-failure-row-is-taken-twice.md), a page waits for a read of each such row, and those went one at a time.

**Fix.** 32 go at once.

**Cost.** The wait still grows with the number of such rows on a page: at 300 ms a read, by a second for each 100. An adapter that writes the reference, as the protocol asks, has none.

**Test.** `BareFailureRowTest.manyAreReadSideBySide`.
