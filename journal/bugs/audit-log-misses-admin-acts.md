# audit-log-misses-admin-acts

**Found by** a model's reading of the manual and the journal.

**How it showed.** A backup's start, `cluster start-without` and `recover --fail` left no record while the ledger was
down.

**Cause.** They change no setting, and were sent to the ledger once.

**Fix.** The node also saves the act in the directory, and repeats that until it succeeds.

That still missed `cluster start-without`, if the directory and the ledger were both down and the node stopped before either
returned. Refusing is no way out, since that command is what brings them back. We built answering only once the directory has the
record. The test then passed, but only because the command wasn't confirmed: it had acted all the same. And where a forced
start ends in a halt, it never got an answer, which failed two cases of `OpenOutagesTest`. It was taken out.
The node now syncs the record in its own folder before it acts, and deletes it once the directory has it: see `UnfiledActs`.
A node whose disk is full therefore can't take that command, and another must be asked.

**Cost.** One commit in the directory for each.

**Test.** `AdminOutagesTest.actsOfALedgersOutageKeepTheirOrderAndTime` and `soDoesOneWhoseNodeStopsWhileTheDirectoryIsDownToo`.
