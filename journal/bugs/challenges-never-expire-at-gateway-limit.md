# challenges-never-expire-at-gateway-limit

**Found by** a model-run test of the core.

**How it showed.** While a sale kept the gateway at its rate limit, abandoned challenges read `requires_action` for 105 s past `expires_at`, until the sale stopped.

**Cause.** An expiry waited until the gateway's queue was under 0.5 s, and admission fills it to 2 s. It also waited while payouts went unanswered, or the outbox was full. And only 16 last reads could queue at once, in a rank that waits 5 s.

**Fix.** A challenge is given up as soon as its last read allows, and its void queues like any accepted call. Last reads rank with authorizations. Expired holds get a tenth of the rate when nothing is spare, and neither kind waits for the caps on new work.

**Cost.** At the limit, those calls take the place of new checkouts.

**Test.** `ShopperDeadlinesTest.challengesAndHoldsEndWhileASaleFillsTheGateway`.
