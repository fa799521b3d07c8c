# held-payment-blames-the-ledger

**Found by** a model's reading of `HeldCalls`, which suspected that such payouts were missing from `stuck list`.

**How it showed.** They were listed. But after a restore, a payout, refund or checkout that had never been sent had the cause `ledger`, which says that the gateway's work is done.

**Cause.** The cause came from the calls under way, and a restored leader keeps these from its dispatcher.

**Fix.** They have the cause `restore`, and a refund or payout has its reference.

Held checkouts of a busy shard [were missing](stuck-list-misses-held-checkouts.md), though.

**Cost.** One more value of `waiting.cause`.

**Test.** `HeldPaymentsTest`.
