# mending-skews-fee-and-tax

**Found by** a model-run test of the late-fact fixes. The fix of [upgrade-leaves-refunded-leg-in-debt](upgrade-leaves-refunded-leg-in-debt.md) caused it.

**How it showed.** Under 0.2 a sale had two chargebacks and a refund. Under 0.3 the refund failed, the disputes were won and the sale was refunded whole. The upgrade then left fees at 1 and tax at -1.

**Cause.** When a refund comes back, the leg's totals are kept within bounds, and that had already removed the conversion's error of one unit. The correction removed it again.

**Fix.** `ConvertedLeg` follows such a leg's later records too, works out what the bounds added, and takes that off the correction. A record has only the total, so the refund that came back is told by its amount and result.
We feared that two refunds of one amount could be confused, or one missed that comes back before the correction, and that either would leave a unit. In 3,000 such histories none did: a correction also has the leg's fee and tax evened out.

**Cost.** A shard with such a leg reads its history to the end, once, and `reconcile` waits for it.

**Test.** `OldChargebacksTest.whatRelease03CorrectedByItselfIsNotCorrectedAgain`, 1,500 histories, and `refundsOfOneAmountThatComeBackAtAnyTimeLeaveNoUnit`.
