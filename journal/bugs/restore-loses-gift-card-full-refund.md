# restore-loses-gift-card-full-refund

**Found by** a model-run test on real processes.

**How it showed.** A gift card's leg was captured and refunded in full, and a card's leg was captured afterwards. After a restore the full refund got `never_made`. Made again, it refunded 6,000 in place of 1,000.

**Cause.** A full refund with no trace was given up if any sold leg had card money left. Nothing said whether that leg came later, or whether its part had never left.

**Fix.** A leg's capture now names, in its metadata, the funded legs that had nothing left by then. `LostFullRefund` leaves out a leg that came later by that sign, and otherwise answers `parts_unknown`.
Just leaving the leg out would have been simpler, and would have answered `succeeded` to a full refund whose card part never left. A later leg with no card has no metadata, so that case is refused too. It had been refunded along with the first.

**Test.** `ResentFullRefundTest.oneOfAGiftCardTakesNoLegThatWasCapturedLater` and the two after it.
