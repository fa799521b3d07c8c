# restore-completes-unvoided-cancel

**Found by** a model's reading of the recovery's code.

**How it showed.** An order is canceled while its captures are under way, and reads `compensating`. The cluster is lost before a void or refund reaches the gateway. The order comes back `completed`, and its cancel gets 409. Refund it instead.

**Cause.** The cancel was only in the lost log.

**Why the restore can't mend it.** In a second history the order completed, and its cancel was refused with 409. The gateway has the same captures in both, and the client sends the same two requests again.
Undoing the order would refund goods that have shipped. Keeping it undecided would keep every sale since the backup so, with their refunds unbooked. We took that for a proof that no fix exists, but it says nothing about the time before the loss.

**Fix.** A live cluster tells nobody of an undoing that the gateway's record would contradict. Such a checkout keeps its status until a void or reversal is decided, or its authorization declined (`HiddenUndoing`).
Its cancel waits 3 s for that and then gets 504, and a capture gets 503. That covers:

- a cancel, a timeout, or a capture's decline or late failure, while captures are under way;
- the cancel of a hold with one leg, which a restore doesn't ask to have confirmed;
- a cancel or timeout before the authorization's outcome, if an earlier leader may have sent the captures early. A leader sends none itself once it has proposed either (`EarlyCaptures.beforeGivingUp`).

| Also considered | Why not |
| --- | --- |
| Answer the cancel with 202 and `authorized` | A 202 says that it is saved, so only the label would change |
| Hide every undoing until its void | In an outage of the gateway no order could time out, though nothing of it can have been captured |
| Hide nothing beside a synchronous archive | Such a cluster can be restored from a backup too, and a status would go back when the archive's mode changed |

**Cost.** Those cancels take one more round trip to the gateway, and get 504 for as long as it takes no void. Those timeouts show as late. The rule waits for the level of 0.6.

**What failed.** The first version hid nothing of a checkout that a restore had reinstated, since its cancel must be answered before the resume, when no void can leave. That left the bug to a second restore, and kept one that was hidden in the backup unanswered.
The leader now shows every undoing before the resume, and none afterwards. Nor did it hide a declined capture, which a restore takes for a late failure if the feed has its row. And a lone leg's event came while its cancel was hidden, as `leg.pending`.

**Test.** `UntracedTest.aCancelWhoseVoidNeverLeftIsNotConfirmed`, and those that follow it.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. `compensating` is shown only once the cancel is stored, and the restored cluster finishes the undoing: `TakeOverTest.aCancelWhoseVoidNeverLeftStands`.
