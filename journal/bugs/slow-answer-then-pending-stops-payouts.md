# slow-answer-then-pending-stops-payouts

**Found by** a model-run test of the fix of [queued-refunds-outrun-the-slow-start](queued-refunds-outrun-the-slow-start.md), which caused it.

**How it showed.** A bank kept payouts pending, and one answer in ten took 6 s. Of 20 payouts a second, 933 of 1,491 got 429 at a gateway that refused none. Refunds did the same.

**Cause.** A call that had once been told "still running" kept its place for a minute, even after its own request was answered `pending`. Pending calls show no pace, so 33 slow answers a minute filled the lane.

**Fix.** Such a call gives its place up once a copy of it is answered, or once a call that opened over a second later has been. A queue serves in order, so a call that was overtaken is in none.
The second rule is for answers that take over 10 s, after which the call is only looked up.
Nor does an overtaken call keep the next window shut. While it did, 111 of 888 refunds got 429 where the slow answers took 14 s.

The same rule held a run to 238 of 400 payouts in 40 s, at a gateway that answered none but showed each as pending. So a run's payouts give their places up when they are shown as pending, as before.

**Cost.** An adapter whose queue lets later calls pass can be given too many again.

**Test.** `InsistentBurstTest.aFewSlowAnswersOfABankThatKeepsRefundsPendingPassForNoQueue`.
