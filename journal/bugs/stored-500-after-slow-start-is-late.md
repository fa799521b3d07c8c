# stored-500-after-slow-start-is-late

**Found by** a model's reading of this project's manual and journal. It is **fixed for an adapter that [closes keys](../closed-keys.md)**. At others such a payment now [waits for an operator](../no-new-keys.md), and is listed within the minute. The rest of this entry tells of 0.6.

**How it shows.** A payout or refund meets the gateway's stored 500, and every node crashes before it hears that. The nodes take about 29 s to serve again. It is final about 66 s after the restart. Money moves once.

**Cause.** The new leader's own copy gets the 500, and the 34 s of proof count from then.

**Why it stays.** Say that the new leader first hears the 500 at time S after the restart. A 500 doesn't say how old it is. So the node sees the same in another run: the first request was lost, its own copy at S was the key's first use and made an operation that is pending, and the search lags 30 s.
That operation has no row, and no read shows it before S + 30 s. Money is to move once in that run, so no new key is safe sooner in either. Here S is about 31 s, which gives 61 s at best.

| Considered | Verdict |
| --- | --- |
| Trust [the feed](new-leader-trusts-lagging-search.md) in place of the wait | It has no pending operations |
| Trust a canary that was made after the 500 | It gives up the margin for a search that lags unevenly, and an idle gateway has none |
| Don't outwait the copy that got the 500 | Saves 4 s, which still leaves S + 30 s. It also gives up the margin for a held-up copy whose key is dropped, or whose 500 was another call's |
| Send nothing, and take a new key 34 s after the crash | A request that is held up for over 30 s would pay twice |
| Count from a saved time, such as when the call opened | That bounds only the copies from before the crash. The new leader's own may be the one that ran |
| Have the 500 name its key and its age | It would tell the two runs apart, and end this for adapters that did so. Closing the key changes the protocol as much, and needs no wait at all, so that was built in its place |
| Find out without a profile whether the adapter closes keys | [Built](default-profile-promises-bounds.md). One written for 0.4 or earlier answers 404, and is where it was |
| Ask whether the key is used, by sending a bad body | An unused key rejects that too |
| Ask that with a good body that has one more label. A 422 shows that an earlier leader's copy stored the 500 | That copy may have run 30 s after it was sent, which is within its bound. A search that lags 30 s then shows it after 60 s. So no question ends a call that was sent just before the crash in time |
| Require an adapter that closes keys, or take no new key without one | The first pays nobody at an adapter that follows the manual. The second leaves this payment open for good |
| Start faster, or ask before there is a leader | The slow start is the fault itself, and any gain is lost to one that is slower by as much. An unfenced copy could also follow another leader's proof |
| Wait 18 s in place of 34 if the call is inherited | **Built, and taken out.** The open test passes, and `oneThatWasHeldUpAndStaysPendingBehindALaggingSearchIsMadeOnce` pays twice |

**Test.** `GivenUpCallsTest.aStoredErrorThatIsFirstHeardHalfAMinuteAfterARestartIsListedInTime`. In `ClosedKeysTest` the payment ends 10 s after the nodes start.
