# A brief 403 declined a shipped leg (fixed)

A model-run test on real processes found it in 0.7.0. The Stripe key lacked a permission for 25 s. A leg's capture was declined, and its
good hold was canceled.

A 403 counts as a rejection, and a call whose copies were all rejected for ten seconds was given up. At a gateway without bounds, a leg's
capture is now sent until it is decided, and is listed as `needs_operator` meanwhile. The cost is that a lasting rejection needs an operator.

We first applied that to every gateway, and three tests showed that an adapter's 422 is meant to decline a leg within the minute. Taking
the 403 for a refused key was weighed too. One missing permission would then stop every kind of payment, and be listed for no operator.

`QuietStripeTest.aShippedLegOutlastsAMissingPermission` shows it.
