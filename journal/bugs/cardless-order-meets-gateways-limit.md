# cardless-order-meets-gateways-limit

**Found by** a model's reading of the admission.

**How it showed.** An order that gift cards paid in full got 429 while the gateway was at its rate limit, though it makes no call.

**Cause.** Admission counted an authorization for every order, and a capture for every leg of a hold.

**Fix.** An order with no card part, and its capture, are checked only against the shard's own room.

**Test.** `CardlessOrderTest`.
