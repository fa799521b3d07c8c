# restore-shifts-refund-fee

**Found by** a model's reading of this project's manual. A model-run test of a restore found the time and the key.

**How it showed.** A leg has two refunds of 5 and a fee of 10%. After a restore they are sent again in the other order, and the one unit of fee goes to the other refund.
A refund that `recover` booked also had the time of the recovery, and no `key`.

**Cause.** A refund's fee and tax keep the leg's running total in proportion, so they depend on the refunds before it. The gateway had none of these facts.
Booking in the feed's order wouldn't do: that is the order in which refunds succeeded, not that in which they were reserved, and it lacks those that were declined.

**Fix.** A refund's request has its fee, tax, time and key's name in `metadata.terms` (`RefundTerms`), and a restore books it with those. We had feared that figures which don't follow from the refunds before would break the leg's totals.
But a declined refund already leaves such totals, and the `rounding_*` entries even them out. Figures that the leg no longer has room for are worked out anew.

The feed has no metadata, so a refund that is booked from its row takes a search first (`LostTerms`). Whether a request has the terms is stored with the refund, since a key must keep its request across an upgrade.

**Cost.** About 30 bytes in each refund's request. Refunds of 0.4 have no terms, and behave as before. `finished_at` and the entries still have the time of the recovery, since a ledger's time never goes back.
By reasoning, a lost refund for which the gateway stored only an error now meets its used key with another body, and can fail where it would have been made under a new key. It moves no money twice.

**Test.** `RestoredDetailsTest.refundsThatAreSentAgainInAnotherOrderKeepTheirFees` and `aRefundThatNobodySendsAgainKeepsItsFeeTimeAndKey`.
