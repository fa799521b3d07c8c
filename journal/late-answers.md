# Listening after a timeout

**Problem.** A gateway that only got slower cost far more than its own time. With answers of 3 s at the median and 10 s at p99, 0.6.0
added 5 s at p99. A request was cancelled at its timeout, which followed the mean and so fell near the 99th percentile. The
repeat then took as long again. A checkout makes about five calls, so one in twenty paid that.

| Option | Verdict |
| --- | --- |
| A longer timeout for all | A brownout loses a quarter of the requests, and each would wait that long. Not built |
| The HTTP client keeps a timed-out stream, and calls back twice | It could drop such streams when connections run out. But every wrapper of an endpoint would need a second callback, and the simulation wouldn't run the rule. Not built |
| **The request gets a longer deadline, and the call has its own timer** | Chosen (`FirstCopies`) |

A late answer counts as a callback does: a decision or a challenge is taken, and all else is left to the next request. So no new state
was needed in `CallSafety`, for which the copy may have run from its timeout on. A late hold sends no early captures.

**The timeout** is the old one, or half as long again as the 99th percentile of the last 10 to 20 s (`AnswerTimes`). A plain percentile
would be wrong in a brownout, whose held-up requests would raise it to 20 s. So as many of the slowest answers are left out as requests were lost.
The timer reads the timeout when it fires, so calls that left just before the gateway slowed gain from what has been learned since.

**Bounds.** Only a call's first copy is listened to, and for 10 s more. While over one in eight of them are overdue, new ones get no extra time.
A request can't be cancelled once it has left, so at the start of a silence one timeout's worth of requests stay open for 15 s in place of 5.
Over HTTP/1.1 each of those is a connection, within the process's budget of files.

**Measured.** `sale.json` at 1,000 a second, whose gateway slows at its 20th second and stays slow for 25 s. Release 0.6.0 (4b39e8c9) and 43fedfcf ran in turn,
three times each, with `bench --cold` on 8 cores of an AMD EPYC. The window starts with the slowdown, and the calls are those of the whole run.

| Median and p99 of the answers | 0.6.0: added p99, ms | Now | 0.6.0: calls for each operation | Now |
| --- | --- | --- | --- | --- |
| 1.5 s and 5 s | 1,620; 1,542; 1,507 | 25; 37; 29 | 1.007 | 1.002 |
| 3 s and 10 s | 5,014; 5,186; 4,829 | 27; 30; 33 | 1.019 | 1.003 |

**A side effect.** The new timing made one run of `BrownoutReplayTest` fail. In 20 runs a lost payout was repeated after 82 s on average before the
change, and after 80 s with it, so the test had passed by luck. The payout waits for the feed's end, which takes several requests in a row, and
each lost one cost 30 s. Those are now hedged while the gateway loses requests. The average fell to 49 s, and the longest from 189 to 111 s.

**Test.** The suite `slow-answers`, with the planted bugs `deaf-after-timeout` and `timeout-ignores-tail`.
