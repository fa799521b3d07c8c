# restore-completes-unvoided-cancel

**Found by** a model's reading of the recovery's code.

**How it showed.** An order is canceled while its captures are under way, and reads `compensating`. The cluster is lost before a void or refund reaches the gateway. The order comes back `completed`, and its cancel gets 409. Refund it instead.

**Cause.** The cancel was only in the lost log.

**Fix.** None is possible. In a second history the order completed, and its cancel was refused with 409. The gateway has the same captures in both, and the client sends the same two requests again.
Undoing the order would refund goods that have shipped. Completing it leaves books that agree with the gateway, and tells the client so.

Two ways of leaving a trace were weighed, and neither was built. A cancel could go unanswered until its void has left, but every read would have to hide it too, and no order could be canceled in an outage of the gateway.
Or a cancel could be refused once a capture may have left, which for an automatic order is from its start. Neither helps an order that is undone by its timeout.

**Refusing in both histories** was weighed for 0.6, and not built. Hiding `compensating` until a void has left changes only the label, since the cancel's 202 already says that it is saved. And there is nothing to refuse:
the captures were made before the loss, and the restored cluster asks the gateway for nothing. It could keep every such order undecided until its shop confirms it, but every sale since the backup has the same record, and their refunds couldn't be booked meanwhile.
The shop can now refund the order before payouts open. A canceled hold of one leg has the same gap, and can be captured if its cancel isn't sent again.

**Test.** `UntracedTest.aCancelWhoseVoidNeverLeftStands` is expected to fail. `butLeavesTheSameRecordAsOneThatCameTooLate` plays both histories, and finds the gateway's two records equal.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. `compensating` is shown only once the cancel is stored, and the restored cluster finishes the undoing: `TakeOverTest.aCancelWhoseVoidNeverLeftStands`.
