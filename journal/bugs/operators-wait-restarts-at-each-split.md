# The wait after an operator's word began again at each split

**Found by** seed 4730011 of `split-open-rows`, on 0.7.0. **Fixed.** Nothing was lost.

**How it showed.** An operator said that two reversals of a checkout had failed. Its shard then split twice and was handed over once, and the checkout was still open 60 s after the last fault.

**Cause.** Such a call ends only when its last copy has been outwaited, which takes 32 s. A leader tells the next how much of that is left, but only for a call that could pay twice.
These reversals were of whole captures, so every new leader began again. The reason for the rule was that a leader which lacks the word would take the wait for a proof.

**Fix.** The wait is passed on for every call whose word has committed, since each later leader then has the word. A leader of 0.7.0 ignores such a note, as it did.

**Cost.** One look-up in memory for each such call when a term ends.

**Test.** `LongWaitsTest`. The seed plays another run by now. On 0.7.0's source it fails, and passes once the wait is passed on.
