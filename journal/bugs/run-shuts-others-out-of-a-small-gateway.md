# run-shuts-others-out-of-a-small-gateway

**Found by** a model-run test on real processes. **Fixed.** No money moves wrongly.

**How it shows.** A payout run should yield to all other work. It doesn't in these three cases.

| The gateway | Beside a run | In 0.5 |
| --- | --- | --- |
| Its adapter queues payouts at five a second | The queue grew to 180 s, and 147 of 160 single payouts got 429 | The queue stayed near 40 s, and none was refused |
| Its adapter queues all writes at 20 a second | About 40 of 100 checkouts were open after a minute | The same |
| `--payout-rate 5` is declared. At 25 all was well | All 50 single payouts got 429 | The same |

**Causes,** by reading. A run's call frees its place when it times out, though it is still in the adapter's queue, and the run takes each free place first. Under a declared rate, a run may fill the cap on open payouts that it shares with single ones.

**Fix.** A run's calls count in [a window of their own](run-at-slow-bank-shuts-single-payouts-out.md), and keep their places until the gateway has dealt with them.
The window is the shown pace times the answers' time. That time includes the adapter's queue, so it counts only up to 5 s, or the queue would feed itself. At an adapter that takes 20 calls a second, the queue then stayed near 6 s in the simulation.
While the gateway answers nothing at all, a call that times out counts towards an outage's backlog instead. Under a limit on payouts, runs get three quarters of it.

**Test.** In `InsistentBurstTest`, `andAtAnAdapterThatQueuesPayouts`, `andUnderADeclaredRateOfPayouts` and `checkoutsEndInTimeBesideARunAtAnAdapterThatQueuesAllCalls`.
