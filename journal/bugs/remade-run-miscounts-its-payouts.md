# remade-run-miscounts-its-payouts

**Found by** a model-run test of restores, which saw it once.

**How it showed.** A run that a restore had lost was made again. It listed four paid payouts, and its summary counted one.

**Cause.** The recovery had booked the first making's payouts, so their sellers had nothing due, and the run passed over them.

**Fix.** A run counts the finished payouts that it finds under its own ids (`Parts.adoptAll`). That waits for the level of 0.6.

**What failed.** Counting pending ones too was built, and taken out. The run then stays open until the bank has decided, and its schedule starts no other: `LostScheduleTest.norAfterASecondRestoreFromTheSameBackup` lacked 50 payouts.
So it is **open** for a payout that is still pending when the run reaches its seller. The run's list has it.

**Cost.** One look-up for each account with nothing due, in every run.

**Tests.** `RepeatedRunTest.itsSummaryCountsThePayoutsOfItsFirstMaking`. `alsoThoseThatAreStillPending` is expected to fail.
