# resent-cardless-refund-is-refused

**Found by** the suite `carts-restore`, which now avoids the case.

**How it shows.** A refund and a chargeback take all of a funded leg's card part, so a full refund goes to its source alone. The first refund then fails late.
After a restore from a backup that has none of this, the full refund is sent again. It gets 409 `never_made`, although it had succeeded.

**Cause.** The gateway has no record of a refund with no card part, so its shares are worked out anew. The failure has by then given the card room again,
and a refund with a card part that the gateway doesn't know was never made.

**It is open.** Nothing says whether the request came before the failure or after it. No money moves twice, but the source's account lacks the credit. Make the refund anew after the resume.
A cluster that waits for an archive loses none of this.

**Test.** `ResentFullRefundTest.aFundedOneComesBackAfterAnEarlierRefundFailedLate` is expected to fail.
