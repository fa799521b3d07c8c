# audit-log-misses-admin-acts

**Found by** a model's reading of the manual and the journal.

**How it showed.** A backup's start, `cluster start-without` and `recover --fail` left no record while the ledger was
down.

**Cause.** They change no setting, and were sent to the ledger once.

**Fix.** The node also saves the act in the directory, and repeats that until it succeeds. It is still lost if both are
down and the node stops before either returns.

**Cost.** One commit in the directory for each.

**Test.** `AdminOutagesTest.actsOfALedgersOutageKeepTheirOrderAndTime`.
