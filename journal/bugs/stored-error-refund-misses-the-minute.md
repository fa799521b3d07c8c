# stored-error-refund-misses-the-minute

**Found by** `marketplace.json --stripe-unlimited --base 2000`. **Fixed.**

**How it showed.** In two runs of four, one or two refunds failed 61 to 62 s after the last fault healed. `in_time` allows 60. Money moved once.

**Cause.** A refund is under way when all nodes crash, and its key has stored a 500. The shards restart and compare themselves with
Stripe's log, which takes 16 to 20 s. The refund is then sent again, and gets the stored error. The operator fails it, and that word
outwaited the last copy for 35 s.

That copy had done nothing. We had kept the wait because an error names no call, and so may be another's. That was wrong for Stripe, which
repeats the request's `Idempotency-Key` in its answer. The recordings had dropped that header, and so the fake lacked it.

**Fix.** A replayed error that names its own key no longer counts as a copy that must be outwaited. The wait runs from the copy before it,
or from the leader's election, and so passes during the comparison. Every copy that may have run is outwaited as long as before. An answer
that names another key settles nothing, where another call's stored refusal could have failed a refund. Without the header, nothing changes.

We know of the header from Stripe's own mock, whose makers added it to behave like the real API. We haven't seen it on a replayed 500.

**Cost.** One header is looked up in each of Stripe's answers.

**Test.** `QuietStripeTest.aStoredErrorThatIsMetLongAfterARestartStillEndsInTheMinute`, `CallSafetyTest.anOperatorsWordOutwaitsEveryCopyButAReplay`
and `StripeConnectorTest.aReplayCountsOnlyForTheKeyThatItNames`.
