# A new cluster at Stripe never elected its first leaders (fixed)

`StripeIT` failed once in CI, and `tpay bench --stripe` once on a busy machine. In the second run each node's first request
had found the fake not yet listening, and `init` came before the next one.

A new cluster's shards elect nobody until a gateway's `Date` has confirmed the clocks. The connector gave a date only with
its profile, and once `init` had made a placement, the profile waited for the log of transactions, which needs a shard with
a leader. The same would have stopped a cluster that was founded, and then restarted before its account was bound.

A profile that can't be served is now a 503 with Stripe's date. `QuietStripeTest` drops the first three seconds of requests,
and failed in the same way before the fix.
