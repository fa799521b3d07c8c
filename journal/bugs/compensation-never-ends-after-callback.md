# compensation-never-ends-after-callback

**Found by** a model-run test of the sagas.

**How it showed.** A reversal was made unseen, so the gateway declined every later one, by callback. A new refund went out every 3 s, and the checkout never ended.

**Cause.** Only a decline that came in an answer searched for an earlier attempt. A callback's went straight to the log, and so did one that an operator had named.

**Fix.** Every decision goes through `InFlightCall.decide`. The search also used the latest attempt's amount, so it missed one from before a chargeback. It takes the amount from that attempt's row in the feed.

**Cost.** One search for each such decline.

**Test.** `AbsenceTest.aReversalsDeclineByCallbackLooksForAnEarlierAttempt`. Its first form passed without the fix, since an evenly lagging search misses the canary too.
