# new-leaders-wait-again-after-promotion

**Found by** seed 3 of the suite `restored-legs`, the only one of 2,000 that failed.

**How it showed.** With no fault, checkouts were looked up 70.5 s after the promotion. The manual says 65 s, and the suite allows 70. Only time was lost.

**Cause.** The product's, not the check's. Each leader counts the wait from when it first sees the promotion, and the first to finish says so in the settings. In this run the restored cluster moved all its leaders
about 5 s after the promotion, and every count began again.

**Fix.** A node that has begun to count goes on when it no longer leads, and says when the wait is over (`SincePromotion`). It still uses only its own steady clock.
If all those nodes restart meanwhile, the wait does begin again, since nothing else tells safely how long ago the promotion was.

**Cost.** None.

**Test.** `WaitAfterPromotionTest`, which waited 94 s.
