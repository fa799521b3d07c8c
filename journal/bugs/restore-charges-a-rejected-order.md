# restore-charges-a-rejected-order

**Found by** a model-run test of restores. **Fixed.**

**How it showed.** The gateway had rejected an order, and its shopper had ordered again. Both were sent again, and both were charged.

**Cause.** An order with no authorization at the gateway was taken as new.

**Fix.** Until the resume it gets 409 `never_made`, and one that was open in the backup is undone. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history` and `promotion`.

**No fix seemed possible** for one that is first sent again after the resume. Take two histories from one backup: in one the order was rejected, and in the other never sent. The backup and every read of the gateway are the
same in both, and so is the request. The second must be charged, or no order ever could be. That last step was wrong, since a new order can [say that it is new](../recovery.md#refusing-in-both-histories), as it must since 0.6: `UntracedTest.aRejectedOrderThatIsFirstSentAgainAfterTheResumeIsNotCharged`, and `ErasTest` for the Java client.

**The first client undid that.** The Java client and the commands took up the era from any refusal of an id that their process hadn't sent. A new process that repeated an old order thus claimed that it was new.
Only the program or the operator can know. So in 0.6 they sent an era that the program names, or took one up once `recover --finish` has said that no client will send an old id again.
Never taking one up was the stricter choice, but an unchanged program could then never sell again. The cost is that it sells nothing between the resume and that command.
The simulation's client had followed every refusal too, which hid the rule from all suites. It now keeps each request in the era of its first attempt.

**That word could be false.** After the finish, a new process of a program that saved no era could repeat an order that had been rejected. Its call of the client was the same as for a new order, and nothing had a
trace. We kept the guess so that programs for 0.5 would survive a restore. Since 0.7 the era is an argument of every call of the Java client that makes a payment, so the compiler asks for it years before the restore would.
It is a type of its own, since those calls have several strings in a row. The client's memory of 100,000 ids, and the header `Tpay-New-Within-Ms`, are gone. Without that header a client of 0.6 guesses no more either.

A command without `--era` names the first era, which is empty, and is refused after a restore. Demanding the flag before then would only have put `--era ''` into every example, and a script takes it from its environment.

A model-run test also found that a generated client got 409 for every sale after a restore, since OpenAPI declared none of the headers. It now declares all four, which changes the signatures of generated writes.

**With an [archive](../restoring-the-archive.md) it is gone.** The proof above is about backups. A rejection is shown only once it is stored, so a repeat gets the same answer: `TakeOverTest.aRejectedOrderIsNotCharged`.
