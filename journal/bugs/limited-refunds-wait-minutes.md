# limited-refunds-wait-minutes

**Found by** a model-run test of [an earlier fix](half-down-service-stops-checkouts.md), which made it worse.

**How it showed.** The gateway took 3 refunds a second, and a script sent 20 a second for 30 s. All 600 were accepted, and the longest waited 195 s.

**Cause.** A node counted on 30 calls a second even from a service that had shown that it takes far fewer. And retries are a lottery that new calls win, since they pause least.

**Fix.** A service that refuses alone, and takes a call that it refused before, is slow. Clients' work for it goes by its measured pace, with a floor of 6 open calls, and overdue calls count. A call that has made 9 requests is repeated within a second. The script then had 131 accepted, and the longest waited 40 s.

**What failed.** A lower floor alone left 4 of 280 refunds late, by bad luck in their retries. Applied to every service that refuses alone, it would also have let a few refunds that are always refused keep all others out.

**Cost.** Such refunds get 429 sooner. Each accepted one took 8.5 calls. [A burst that comes before the first refusals](burst-of-refunds-ends-late.md) is still accepted at the slow start's 30 a second.

**Test.** `StuckPaymentsTest.refundsAreAcceptedOnlyAsFastAsTheirOwnLimitTakesThem`.
