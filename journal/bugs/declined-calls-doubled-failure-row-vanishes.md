# declined-calls-doubled-failure-row-vanishes

**Found by** a model-run test on real processes.

**How it showed.** A call was answered as declined. The feed had its row, and its failure's row twice. No break stayed open, and the totals differed from the feed's sum.

**Cause.** The second row became a break before the failure was booked. The booking took it for its own row, and closed it.

**Fix.** From level `V0_6`, a booking leaves the break of a second row alone.

**Test.** `ForeignRowsTest.aFailuresSecondRowIsABreakThoughItsCallWasAnsweredAsDeclined`.
