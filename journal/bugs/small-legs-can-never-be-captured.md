# Two small legs could never be captured at Stripe (fixed, and never released)

A model-run test on real processes found it in [a fix of the same day](small-sum-leaves-shipped-legs-unpaid.md). Gift cards paid all but 30 cents
of each of three legs, and one was canceled. Each of the other two was refused for being too small, though Stripe takes their 60 cents.
We had counted on the capture of the whole order, which a leg's cancel bars.

**Fix.** A leg that is too small is accepted if no other waiting leg would be enough alone, and all of them together would. If those others
are then canceled, it is declined as in 0.7.0. That can't be prevented, since one of them must be accepted first. It costs nothing.

**Test.** `ShippedLegsTest.legsThatAreEnoughOnlyTogetherAreNot`.
