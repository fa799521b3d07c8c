# late-failure-without-callback-is-unseen

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A capture and a refund failed late, and their callbacks were lost. The books kept both, and `reconcile` exited 0.

**Cause.** The settlement feed had no row for a failure.

**Fix.** A failure has a row: its operation's again, with the type `capture_failure`, `refund_failure` or `payout_failure`. It stands in for the callback (`FailureRow`), and is never matched or summed, so a failure that comes both ways is booked once.
The simulator writes it, a settlement file may have it, and `check-gateway` looks for it.

At first the rows were optional. Without them the only other sign is a read of that very operation, so one leader went over the feed for ever, newer rows more often, and read each operation.
That never closed the bug: the protocol lets any operation fail at any age, and finding each within a minute takes a read of everything in each minute. A restore needed a second reader, over the shards' histories, and a third asked about each declined operation that had a row.

**Since 0.7 the rows are required,** and `check-gateway` fails an adapter that lacks one. The three readers became one, `Rereading`, which runs once for a cluster whose history began earlier.

| Choice | Why |
| --- | --- |
| It starts at level `V0_7`, and ends at the row that was then the last | The level rises only once every adapter has stated its profile, so each later failure has a row |
| `init` records the level that it founds at | A new cluster then reads nothing. Deciding from an empty feed would race with its first sales |
| It follows the feed, and not the shards' histories | Splits and eviction don't matter, and one reader for each gateway makes one pace |
| Its place is a cluster setting, saved about once a minute | Every shard, backup and archive has it. So payouts wait after a restore just if the backup's own reading hadn't ended |
| It doesn't spare a cluster whose old profile had `failure_rows` | That promise may have come later than some operations, and nothing recorded when |
| A read that gets no answer is repeated | The endless laps could leave it to the next lap. A single pass can't |
| It takes only turns that no call waits for | We first charged it to the polls' share. At a declared rate of 6, one pass over 202 operations then took over ten minutes |

Our first version waited for ever after a restore beside a new simulator, whose feed lacked the rows that the backup had passed. `ReleasedBackupTest` showed it.

**Cost.** One read of each old operation, at [5 a second](rereading-spends-the-providers-quota.md), 50 under a declared rate, or 500 while payouts wait after a restore. Until it ends, the status has `"covers_late_failures": false`.

**Test.** `TakenBackSaleTest` loses the callback. `RereadingTest` has each kind of operation, the pace, a change of leader, failing reads and a restore. `CarelessAdapterTest.aLateFailureMustHaveItsRow` has the check.
