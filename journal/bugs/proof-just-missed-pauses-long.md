# proof-just-missed-pauses-long

**Found by** the suite `crashed-proofs`, which failed 41 of 1,014 new seeds. A payout or refund was still pending after 42 s.

**Cause.** A call looks its operation up just as its proof falls due. In the seed that we traced, the settlement feed then vouched for 14 ms too little. The call's pauses had long grown to their limit, so it waited up to 4 s for its next try.

**Fix.** From the moment that a proof falls due, the pauses grow anew from 500 ms. That costs a few more look-ups for a proof that stays open. What counts as proof is unchanged.
A first version did so only when the witness was short. One seed of 2,000 still failed, where the look-up had left 1 ms before the proof was due, and was answered after.

**Test.** Two cases of `CallSafetyTest`, and the suite with its old limit.
