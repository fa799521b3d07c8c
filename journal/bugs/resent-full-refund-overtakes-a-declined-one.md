# resent-full-refund-overtakes-a-declined-one

**Found by** a model-run test on real processes, which sent every request again after a restore.

**How it showed.** The gateway had declined a refund, and a full refund had then taken the whole leg. Sent again in that order, the first got 202, and the second 409 `id_reused`, which a client doesn't repeat.
`recover` booked its parts from the feed, but the full refund read 404. A part with no card share has no row, so nothing would have booked that.

**Cause.** A declined refund is booked as pending, and reserves its amount until its look-up ends. The full refund's part found no room meanwhile, and any such part was taken to have been declined.

**Fix.** A part that the gateway took gets 503 while there is no room, as a single refund already did.

**Test.** `ResentFullRefundTest.waitsForAnEarlierRefundToFailAgain`. Its first form passed without the fix, since every refund that lacks room gets 503 until the feed has been read.
