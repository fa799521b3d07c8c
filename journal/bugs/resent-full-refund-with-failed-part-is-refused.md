# resent-full-refund-with-failed-part-is-refused

**Found by** a model-run test of the fixes to restores.

**How it showed.** An order and its full refund are from after the backup, and one part failed late. Sent again, the full refund got 409 `id_reused`, and read 404. Its parts were booked, and no money was wrong.

**Cause.** The failure is booked with the part, so something is left to refund. [`Refunds.isAnothersRefund`](resent-full-refund-takes-later-legs.md) took that for a sign that the parts belong to another request.
A part that was declined, and booked before its full refund, did the same.

**Fix.** The rule counts what came back from the part itself as refunded. It still starts no part once any exists, so a repeat pays nothing more.

**Cost.** It waits for the level of 0.5. A dispute that was won afterwards counts as having come back too, and since 0.6 a part's terms tell it from [a smaller refund with its id](full-refund-adopts-a-refund.md).

**Test.** `ResentFullRefundTest.oneWhosePartFailedLateComesBackToo`, `andOneWhoseDisputeWasWonAfterIt` and `andOneWhoseDeclinedPartIsBookedFirst`.
