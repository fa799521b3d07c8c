# unsent-refund-follows-chargeback

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A full refund was accepted while the gateway was down. The sale was charged back, and that was booked. When the gateway came back the refund went out, and the shopper had the money twice.

**Cause.** Only a compensation's reversal was withdrawn, and only by the leader that had opened it and never tried it.

**Fix.** While a chargeback or a failed capture has taken more than the seller kept, the leg's open refunds are marked as outdated. The mark is in the shard's state, so a new leader sees it. An outdated call is sent no more.
Once it is certain that no copy made anything, the refund fails as `declined`, with the `decline_code` `charged_back` or `capture_failed`. If the dispute is won first, it goes on under a new key.

If a copy is on its way and the adapter closes keys, which nodes [find out by themselves](default-profile-promises-bounds.md), its key is closed at once. A request that is held up then makes nothing.

**What has no fix.** A refund that reaches the gateway before the node hears of the chargeback, or at an adapter that closes no keys. Let the chargeback happen just after the refund's request has left. Until then the node has seen what it sees when there is no chargeback, so it must send the request. Afterwards no call takes a refund back: a void ends only a hold.
Sending the same key with another body makes the gateway reject whichever of the two comes second, but the refund may always come first. A read just before sending only moves the moment. So only the gateway can refuse it, by counting a chargeback against what is left of the capture. If it doesn't, the refund becomes an `over_refunded` break.

Waiting or refusing doesn't help: a dispute can open in any instant for months, so every refund is in this doubt, and none could ever be sent. It stays **open**. `check-gateway` finds an open dispute in the test account's feed, asks for a refund that would fit but for it, and reports `passed` or `limited`.
A field of the profile was considered, but no node would act on it.

**Cost.** A refund is withdrawn whole, even if a part of it would still fit. The shop can ask for that part under a new id.

**Test.** `FoundClosingTest.aRefundThatIsOnItsWayNeverFollowsAChargeback`. `TakenBackSaleTest`, for a whole cluster, and `LateFactsTest.aRefundThatHasNotLeftFailsWhenAChargebackTakesItsMoney`. `TakenBackSaleTest.norDoesOneThatIsOnItsWay` shows what is left, and is expected to fail. `aGatewayThatCountsChargebacksDeclinesOneThatIsOnItsWay` is the same story at a gateway that does its part, and `CheckGatewayIT` has both verdicts.
