# long-operation-id-strands-payout

**Found by** a model-run test, after a report about another payment system.

**How it showed.** A provider's ids of payouts grew to 36 characters. The money moved, but the payout stayed pending, and the log blamed the gateway's address.

**Cause.** Answers, callbacks and the feed took ids of at most 32 characters, though real providers reserve 255. A longer one made the whole answer unreadable, and the reason was dropped.

**Fix.** An id may have 255 characters everywhere. For a longer one, the log, `stuck list`, `stuck settle`, `check-gateway` and the break of its row each say that it is too long. Such a call stays open, since it has moved money.

**Cost.** None for short ids, since they are stored at their own length.

**Why a longer one stays open.** Every stored text needs some limit, and any limit has a longer id. The id comes only once the money has moved, so nothing can be refused. `failed` would be false. `paid` with a shortened id would name an operation that
can't be read again, refunded or matched with its late failure.

**Test.** `LongIdsTest`, whose `aPayoutWithALongerOneEndsInTime` is expected to fail, and the suites `long-ids-*`, which run payments, reconciliation and restores with ids of 255 characters.
