# split-restarts-the-operators-wait

**Found by** seed 1 of `split-books`. **Fixed.**

**How it showed.** An operator failed four refunds that awaited a decision. Their shard then split twice, and they were still open 55 s after the operator's word.

**Cause.** After that word, a leader outwaits any copy that may still be on its way, which takes over 30 s. No briefing passed this wait on, so each split and hand-over began it again.

**Fix.** The briefing carries what is left of the wait for a refund, a payout or a partial reversal. We didn't count it from the saved time of the word, since a clock that jumps would then fail a payment whose copy can still run.
A crash still begins the wait again.

`pending-splits` had failed now and then before that, with a refund still open. We traced seed 14 at 5a510ab2: the operator's word came at 44 s, crashes went on until 73 s, and two splits then began the wait again, at 94 and 99 s.
The refund was late, and no answer was wrong. With the fix, none of 300 seeds failed.

**Test.** That seed, and `CallSafetyTest`.
