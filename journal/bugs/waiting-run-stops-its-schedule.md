# One waiting seller stopped a schedule for every seller (fixed)

A model-run test on real processes found it. A schedule started nothing while one of its runs was open. At Stripe a run nearly always
waits days for some recent sale, so a daily schedule ran only that often. At any gateway, one payout that waited for a bank or an
operator did the same. Five times passed with one run, while another seller was owed 39,600 and Stripe had 47,460 available.

**Fix.** From level `V0_8`, a run holds its schedule up only until every shard has examined its accounts, or it is canceled. The home
shard's leader learns that from the reads that already ask whether the run is over, and names those runs in the command that starts the
next. So nothing more is stored. Runs that overlap were already safe, since clients can start them.

At most 100 runs can be open. An hourly schedule at a slow bank would take them all, and stop other schedules and clients. So runs
of one schedule overlap only while fewer than 50 are open, and it otherwise waits as it did.

**Cost.** At Stripe, each waiting run reads the balance every ten minutes on each shard where it waits. A daily schedule now has one
such run for each day that money stays pending.

**Test.** `WaitingRunTest.aScheduleGoesOnWhileItsRunWaits`, and `FinanceTest` for the limit. One case of `LostScheduleTest` expected the
old wait halfway, and now expects the later sale to be paid by then. It still ends with each sale paid once.
