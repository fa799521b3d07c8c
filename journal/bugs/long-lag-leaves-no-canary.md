# long-lag-leaves-no-canary

**Found by** a model's reading of `SearchCanary`, and shown by a test.

**How it showed.** The profile declared a search lag of 20 s, and the search lagged by 100 s. On a shard with steady sales, a refund got a new key while the search missed all of them. An operation that was pending would have been made twice.

**Cause.** A leader kept 16 canaries, one a second, and uses only those older than the declared lag. From 16 s on, none was.

**Fix.** Those that aren't old enough yet don't count towards the 16.

**Cost.** A few hundred small records for each leader, at the longest lag.

**Test.** `AbsenceTest.aSearchThatMayLagLongIsTestedOnABusyShardToo`.
