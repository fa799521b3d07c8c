# restore-charges-a-rejected-order

**Found by** a model-run test of restores.

**How it showed.** The gateway had rejected an order, and its shopper had ordered again. Both were sent again, and both were charged.

**Cause.** An order with no authorization at the gateway was taken as new.

**Fix.** Until the resume it gets 409 `never_made`, and one that was open in the backup is undone. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history` and `promotion`.

**No fix seemed possible** for one that is first sent again after the resume. Take two histories from one backup: in one the order was rejected, and in the other never sent. The backup and every read of the gateway are the
same in both, and so is the request. The second must be charged, or no order ever could be. That last step was wrong, since a new order can [say that it is new](../recovery.md#refusing-in-both-histories), as it must since 0.6: `UntracedTest.aRejectedOrderThatIsFirstSentAgainAfterTheResumeIsNotCharged`, and `ErasTest` for the Java client.

**The first client undid that.** The Java client and the commands took up the era from any refusal of an id that their process hadn't sent. A new process that repeated an old order thus claimed that it was new.
Only the program or the operator can know. So they now send an era that the program names, or take one up once `recover --finish` has said that no client will send an old id again.
Never taking one up was the stricter choice, but an unchanged program could then never sell again. The cost is that it sells nothing between the resume and that command. `ErasTest.aNewProcessClaimsNoEraUntilTheRestoreIsFinished` shows it.
The simulation's client had followed every refusal too, which hid the rule from all suites. It now keeps each request in the era of its first attempt.

**It stays open** if that word is false: after the finish, a new process of a program that saves no era repeats an order that had been rejected. Its call of the client is the same as for a new order, the process has no memory,
and neither the cluster nor the gateway has a trace. So whatever refuses it refuses every order of that program, and of the commands, for good. That is no wait, since no fact is still to come: programs that were written for 0.5 would be broken by a restore.
Any switch that let them sell again would be the same word, given elsewhere. A program that names its era is safe, and so is any client that sends no header. `ErasTest.norForAnothersOldIdAfterwards` is expected to fail,
and `aNewPaymentIsMadeThoughItsFirstAttemptFails` is its twin, with a new id.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. A rejection is shown only once it is stored, so a repeat gets the same answer: `TakeOverTest.aRejectedOrderIsNotCharged`.
