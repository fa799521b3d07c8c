# run-shuts-others-out-of-a-small-gateway

**Found by** a model-run test on real processes. It is **open**, and no fix was built. No money moves wrongly.

**How it shows.** A payout run should yield to all other work. It doesn't in these three cases.

| The gateway | Beside a run | In 0.5 |
| --- | --- | --- |
| Its adapter queues payouts at five a second | The queue grew to 180 s, and 147 of 160 single payouts got 429 | The queue stayed near 40 s, and none was refused |
| Its adapter queues all writes at 20 a second | About 40 of 100 checkouts were open after a minute | The same |
| `--payout-rate 5` is declared. At 25 all was well | All 50 single payouts got 429 | The same |

**Causes,** by reading. A run's call frees its place when it times out, though it is still in the adapter's queue, and the run takes each free place first. Under a declared rate, a run may fill the cap on open payouts that it shares with single ones.

**Left to try.** Let a run's calls hold their places [as those of single payouts do](queued-refunds-outrun-the-slow-start.md), and keep part of the cap from runs. The first once [slowed runs at a bank that keeps payouts pending](slow-answer-then-pending-stops-payouts.md).

**Test.** `InsistentBurstTest.andAtAnAdapterThatQueuesPayouts` is expected to fail. The other two cases have none. We wrote one for the declared rate, and it didn't fail in the simulation.
