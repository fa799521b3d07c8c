# remade-run-miscounts-its-payouts

**Found by** a model-run test of restores, which saw it once.

**How it showed.** A run that a restore had lost was made again. It listed four paid payouts, and its summary counted one.

**Cause.** The recovery had booked the first making's payouts, so their sellers had nothing due, and the run passed over them.

**Fix.** A run counts the recovered payouts that it finds under its own ids (`Parts.adoptAll`). That waits for the level of 0.6.

**Wrong turns.** We first left pending ones out, since the run then stays open until the bank has decided, and its schedule starts no other. But its first making would have done just that, and the summary said `completed` of payouts that could still fail.
`LostScheduleTest.norAfterASecondRestoreFromTheSameBackup` had relied on that false end. It now expects that wait, and has a second case whose restore comes one interval later, so that the next run has another id.

The first version also took any payout that names no key for a recovered one. A client's from before 0.5 names none either, so a run with its id counted it as paid, even with no restore. No money moved.
A payout now records that a restore booked it, and a run notes each other payout that has its id, to keep it out of its list.
A lost payout that a client gave the run's id, and doesn't send again, still counts as the run's, since the gateway has the same record of both.

**Cost.** One look-up for each account with nothing due, in every run. A schedule waits for the first making's pending payouts.

**Tests.** In `RepeatedRunTest`: `itsSummaryCountsThePayoutsOfItsFirstMaking`, `alsoThoseThatAreStillPending` and `butNotAClientsPayoutFromBefore05ThatHasItsId`.
