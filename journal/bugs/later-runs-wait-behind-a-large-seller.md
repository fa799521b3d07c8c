# At Stripe, later runs wait behind an earlier run's large seller (open)

A model-run test on real processes found it after [schedules were let go on](waiting-run-stops-its-schedule.md). One run waited for a large seller's
pending money. The schedule's later runs started, but paid nobody, although a small seller's money was available.

**Cause.** A run leaves aside all that older runs wait for, even the part that is still pending. So later sellers are paid only once the
available balance covers that too. The delay ends when the large seller's money arrives, and no money is lost.

**Why it wasn't changed.** Leaving aside only what the pending balance doesn't cover would pay the small seller. But a live shop always has new
sales pending, so later runs would spend each sum as it arrives, and the large seller might never be paid. The right amount is what has
arrived of the money that was pending when that seller was postponed. Stripe's balance doesn't say that. Each transaction's `available_on`
does, but the log doesn't keep it. Neither was built.

`WaitingRunTest.aLaterRunPaysAvailableMoneyWhileAnEarlierOneWaits` is expected to fail.
