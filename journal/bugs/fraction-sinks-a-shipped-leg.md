# A leg with a fraction sank one that had shipped (fixed, and never released)

A model-run test on real processes found it in [the exception for small legs](small-legs-can-never-be-captured.md). An order in KWD had legs of
90.000, 1.005 and 1.005, and Stripe takes only two decimals. The second was accepted after the first, since the third would have made the sum
whole. That one was canceled, and both were declined.

The exception no longer applies once the shipped sum is chargeable. Such a leg must then be captured for a rounded amount, which is the fix's only cost.

`ShippedLegsTest.butNoFractionIsAddedToASumThatCanBeCharged` shows it.
