# long-operation-id-strands-payout

**Found by** a model-run test, after a report about another payment system.

**How it showed.** A provider's ids of payouts grew to 36 characters. The money moved, but the payout stayed pending, and the log blamed the gateway's address.

**Cause.** Answers, callbacks and the feed took ids of at most 32 characters, though real providers reserve 255. A longer one made the whole answer unreadable, and the reason was dropped.

**Fix.** An id may have 255 characters everywhere. For a longer one, the log, `stuck list`, `stuck settle`, `check-gateway` and the break of its row each say that it is too long. Such a call stays open, since it has moved money.

**Cost.** None for short ids, since they are stored at their own length.

**Test.** `LongIdsTest`, and the suites `long-ids-*`, which run payments, reconciliation and restores with ids of 255 characters.
