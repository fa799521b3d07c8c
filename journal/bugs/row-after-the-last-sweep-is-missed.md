# A transaction that Stripe listed over 25 hours late was never found (partly fixed)

A model found it by reading the connector. The log's last sweep was 25 hours behind, and nothing read an earlier time again. A late
capture, refund or transfer left its break open. A late dispute left no sign, and `reconcile` passed.

[A recheck](../late-rows-and-wrong-dates.md) finds one however late it was, if fewer than 90 rows are newer. For busier accounts, level
`V0_8` has four more sweeps, each four times as far behind as the last. So such a transaction is booked by the time it is four times as
old as it was late, for up to 267 days. By the code, each sweep costs a page for every 100 transactions, and 90 reads in an idle month.

**What is left.** Until that sweep, `reconcile` still passes without a late dispute.

| Option, none of them built | Why not |
| --- | --- |
| Read the operation of each open break | It misses disputes, which are the only rows that leave no sign |
| Compare Stripe's balance with the log's sum | A balance doesn't say which transactions it has. In a busy account, those of the last seconds outweigh a dispute |
| Have each verdict list the whole history | It takes a page for every 100 transactions that the account ever had |

If every replica of the log's shard goes back to an old disk, late rows may get other numbers. That is [beyond the fault model](all-old-disks-deny-sales.md), and has no test.

`LateRowsTest.butALaterSweepFindsThatOne` shows the fix, and `evenIfManyRowsAreNewer` is expected to fail.
