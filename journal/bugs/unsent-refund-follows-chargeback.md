# unsent-refund-follows-chargeback

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A full refund was accepted while the gateway was down. The sale was charged back, and that was booked. When the gateway came back the refund went out, and the shopper had the money twice.

**Cause.** Only a compensation's reversal was withdrawn, and only by the leader that had opened it and never tried it.

**Fix.** While a chargeback or a failed capture has taken more than the seller kept, the leg's open refunds are marked as outdated. The mark is in the shard's state, so a new leader sees it. An outdated call is sent no more.
Once it is certain that no copy made anything, the refund fails as `declined`, with the `decline_code` `charged_back` or `capture_failed`. If the dispute is won first, it goes on under a new key.

A refund that is on its way, or that the gateway has taken, can't be stopped, since the protocol has no call for that. It becomes an `over_refunded` break.

**Cost.** A refund is withdrawn whole, even if a part of it would still fit. The shop can ask for that part under a new id.

**Test.** `TakenBackSaleTest`, for a whole cluster, and `LateFactsTest.aRefundThatHasNotLeftFailsWhenAChargebackTakesItsMoney`. `TakenBackSaleTest.norDoesOneThatIsOnItsWay` shows what is left, and is expected to fail.
