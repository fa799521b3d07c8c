# stored-500-after-slow-start-is-late

**Found by** a model's reading of this project's manual and journal. It is **open**, and has no fix that keeps the margin against paying twice.

**How it shows.** A payout or refund meets the gateway's stored 500, and every node crashes before it hears that. The nodes take about 29 s to serve again. It is final about 66 s after the restart. Money moves once.

**Cause.** The new leader's own copy gets the 500, and the 34 s of proof count from then.

**Why it stays.** A 500 doesn't say whether the key is old, so that copy may have been its first use, and may have made an operation. If that is pending it has no row in the feed, and only the search can show it. Money is to move once if the search lags 30 s.
So no new key is safe until 30 s after the first copy, which leaves at about 31 s: 61 s at best.

| Considered | Verdict |
| --- | --- |
| Trust [the feed](new-leader-trusts-lagging-search.md) in place of the wait | It has no pending operations |
| Trust a canary that was made after the 500 | It gives up the margin for a search that lags unevenly, and an idle gateway has none |
| Don't outwait the copy that got the 500 | Saves 4 s of 6, and gives up the margin for a held-up copy whose key is dropped |
| Send nothing, and take a new key 34 s after the crash | A request that is held up for over 30 s would pay twice |
| Ask whether the key is used, by sending a bad body | An unused key rejects that too |

**Test.** `GivenUpCallsTest.aStoredErrorThatIsFirstHeardHalfAMinuteAfterARestartEndsInTime` is expected to fail.
