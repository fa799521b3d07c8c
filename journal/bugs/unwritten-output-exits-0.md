# unwritten-output-exits-0

**Found by** a model-run test of the clients.

**How it showed.** With standard output on a full disk, `events` wrote nothing, exited 0, and printed a cursor past the lost events. `ledger statement`, `trial-balance` and `keys create` exited 0 too.

**Cause.** Java's `PrintStream` swallows errors. Only `ledger export` asked it.

**Fix.** `Main` asks once, for every command, and exits 3. Lists and the feed also ask after each page, so no cursor is printed past what was lost. It isn't 1, which a script takes for "refused", since the command may have done its work.

**Cost.** A command whose reader stops early, as `head` does, exits 3. So does `ledger export`, which exited 1.

**Test.** `PaymentCommandsIT.outputThatIsLostIsNoSuccess`.
