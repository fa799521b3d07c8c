# stored-error-refund-misses-the-minute

**Found by** `marketplace.json --stripe-unlimited --base 2000`. **Fixed.**

**How it showed.** In two runs of four, one or two refunds failed 61 to 62 s after the last fault healed. `in_time` allows 60. Money moved once.

**Cause.** A refund is under way when all nodes crash, and its key has stored a 500. The shards restart and compare themselves with
Stripe's log, which takes 16 to 20 s. The refund is then sent again, and gets the stored error. The operator fails it, and that word
outwaited the last copy for 35 s.

That copy had done nothing. We had kept the wait because an error names no call, and so may be another's. That was wrong for Stripe, which
repeats the request's `Idempotency-Key` in its answer. The recordings had dropped that header, and so the fake lacked it.

**Fix.** A replayed error that names its own key proves that every copy which is still held up will meet that error. So the operator's word
waits only for the search's 2 s. From level `V0_8` the shard saves that fact, and a later leader waits no longer. An answer
that names another key settles nothing, where another call's stored refusal could have failed a refund. Without the header, nothing changes.

We know of the header from Stripe's own mock, whose makers added it to behave like the real API. We haven't seen it on a replayed 500.

**A first fix fell short.** It left out only the replay, and still outwaited the copies of an earlier leader. In a run on starved CPUs,
22 payments were then up to 3.7 s late. The one that we looked up had its operator's word before the crash. Some shards came back only
25 to 30 s after the heal, and each new leader waited 35 s anew.

**Cost.** One header is looked up in each of Stripe's answers, and each stored error takes one more commit. Stripe may complete a stored
500 days later, which no wait covers. An operator who fails such a call without asking Stripe used to get 35 s of grace, and now gets 2.

**Test.** `QuietStripeTest.aStoredErrorThatIsMetLongAfterARestartStillEndsInTheMinute` and `andALaterLeaderOutwaitsNoCopyOfThatKey`, `CallSafetyTest`,
and `StripeConnectorTest.aReplayCountsOnlyForTheKeyThatItNames`.
