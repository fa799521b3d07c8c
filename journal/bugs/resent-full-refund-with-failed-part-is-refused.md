# resent-full-refund-with-failed-part-is-refused

**Found by** a model-run test of the fixes to restores. It is **open**, and no fix has been tried.

**How it shows.** An order and its full refund are from after the backup, and one part failed late. Sent again, the full refund gets 409 `id_reused`, and reads 404. Its parts are booked, and no money is wrong.

**Cause.** The failure is booked with the part, so something is left to refund. [`Refunds.isAnothersRefund`](resent-full-refund-takes-later-legs.md) takes that for a sign that the parts belong to another request.

**What a fix needs.** The rule must count what came back from the part itself as refunded. That changes what `apply` does, in the rule that keeps a repeated full refund from paying more.

**Test.** `ResentFullRefundTest.oneWhosePartFailedLateComesBackToo` is expected to fail.
