# three-seeds-of-faults-fail

**Found by** 2,000 new seeds of the simulation's suite `faults`, from 7300001, on commit 0dbfde5b. It is **open**: the traces were read, and no cause was proved.

| Seed | The check that fails | What the trace shows |
| --- | --- | --- |
| 7301564 | A reversal that failed in time wasn't made again | The failure is booked at a time 2.7 s before the refund was made, in a run with clock jumps. The check compares that time with the checkout's `finished_at`, so it may be the check that is wrong |
| 7300714 | The same | The failure is booked 1 s before `finished_at`, also with clock jumps. Either the clocks mislead the check, or the checkout ended without having heard of the failure |
| 7301882 | The gateway's position is empty | Reconciliation is at rest and its totals match, but `balances_up_to` is still 0, 6 s after a blackout. The check doesn't wait for that to move |

In the first two the shopper is owed money, and an `under_refunded` break says so. The third misstates no amount.

**Test.** None, since a seed plays another run once the code changes. On that commit, `scripts/simulate.sh faults --first-seed SEED --seeds 1 --trace` shows each.
