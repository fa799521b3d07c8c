# A stored 424 or 503 kept a checkout open for good (fixed)

A model-run test on real processes found it in 0.7.0, with a relay before the fake Stripe. Stripe documents that it stores any result
of a request that has begun to run, though no recording shows these two.

The connector read `Idempotent-Replayed` for five statuses only, and repeated the dead key after any other. Now every replayed error that
isn't a refusal counts as a stored 500 does: an authorization takes its next key, and a refund or payout waits for an operator. It costs
nothing. `StripeConnectorTest` plays eight statuses for an authorization, and each kind for a refund, both stored and not.
