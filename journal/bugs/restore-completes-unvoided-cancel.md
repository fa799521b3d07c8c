# restore-completes-unvoided-cancel

**Found by** a model's reading of the recovery's code.

**How it showed.** An order is canceled while its captures are under way, and reads `compensating`. The cluster is lost before a void or refund reaches the gateway. The order comes back `completed`, and its cancel gets 409. Refund it instead.

**Cause.** The cancel was only in the lost log.

**Fix.** None is possible. In a second history the order completed, and its cancel was refused with 409. The gateway has the same captures in both, and the client sends the same two requests again.
Undoing the order would refund goods that have shipped. Completing it leaves books that agree with the gateway, and tells the client so.

**Test.** `UntracedTest.aCancelWhoseVoidNeverLeftStands` is expected to fail.
