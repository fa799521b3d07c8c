# lost-authorization-stays-on-the-card

**Found by** a model's reading of the manual and the journal.

**How it showed.** A manual checkout from after the backup is never sent again. Its hold stays on the card until it expires, and no break shows it.

**Cause.** The feed has no row for an authorization, and the search needs a reference, which has the client's id in it.

**Fix.** **It is open.** With today's protocol the history with the hold and the one without give the same answer to every read that a node can think of. Refusing doesn't help either, since the harm is in doing nothing.
The operator's list of pending payouts could take holds too. That needs a void with no saga behind it, which must not race with the order's repeat, and wasn't built. `recover` now says that such holds stay.

**Test.** `UntracedTest.aLostHoldThatNobodySendsAgainIsVoided` is expected to fail.
