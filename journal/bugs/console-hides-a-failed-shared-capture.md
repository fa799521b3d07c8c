# console-hides-a-failed-shared-capture

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** At Stripe, an order whose capture failed afterwards still read Completed and Captured, with the
sellers' shares.

**Cause.** The page matched failed captures to legs by their seller, and an order's one capture has none.

**Fix.** The node knows which capture pays for a leg, so the timeline lists them as `failed_legs`. A sale of which
nothing is left reads Failed later, on its page and in lists.

**Cost.** None.

**Test.** `console/test/stripe.test.js`: a capture that fails afterwards.
