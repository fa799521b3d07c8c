# A period that has ended never changes

A node judged by its own clock that a day was over, while a ledger shard's leader, 5 s behind, went on dating sales into it. The day's
trial balance then changed after finance had read it.

| Option | Why not |
| --- | --- |
| Wait a margin after midnight | It rests on a bound on skew, and every read of a fresh day pays the whole margin |
| Ask the leader's clock | The next leader may be further behind |
| Commit the time every second | Idle shards would never rest |
| **Commit a floor when a read needs one** | It rests on no clock. A busy shard's last entry is such a floor already, so only the first read of a quiet shard costs a commit |

The floor is the lesser of the period's end and the leader's time, so no reader can push entries into the future.

One assumption is left: a node whose clock is behind takes an ended period for a running one. So a period that ends within 10 s
is treated as ended, and a statement says whether it is `closed`.

Only the last option was built. `ClosedPeriodTest` stages a leader that is behind. The simulation's `closed-periods` suite reads statements up to the present under clock
faults, but did not find a journal that ignores its floor in 150 seeds, so it has no planted bug.
