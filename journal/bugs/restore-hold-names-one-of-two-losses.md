# restore-hold-names-one-of-two-losses

**Found by** a model-run test of restores.

**How it showed.** A seller had two lost refunds that couldn't be booked. The hold named one. It was released when that break closed, as the manual said, and the other refund's money was paid out.

**Cause.** `LostPayments` kept one break for each seller, and any hold could be released.

**Fix.** Those refunds [are booked now](lost-refund-of-many-sellers-is-unbooked.md). For other losses, the release of a restore's hold gets 409 `loss_unbooked` while any loss of that seller is unbooked. One hold for each break
would have met the limit of 100 holds. Such a release now reads the open breaks.

**Test.** `RecoveryTest.aSellerStaysHeldUntilTheLastLossIsDealtWith`. Its first two versions planted breaks in the feed, which weren't losses, so it has the gateway really refund twice.
