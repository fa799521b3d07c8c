# late-failure-without-callback-is-unseen

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A capture and a refund failed late, and their callbacks were lost. The books kept both, and `reconcile` exited 0.

**Cause.** The settlement feed had no row for a failure.

**Fix.** A failure has a row: its operation's again, with the type `capture_failure`, `refund_failure` or `payout_failure`. It stands in for the callback (`FailureRow`), and is never matched or summed, so a failure that comes both ways is booked once.
The simulator writes it, a settlement file may have it, and `check-gateway` looks for it.

The profile says whether an adapter writes these rows: `failure_rows`, which is false unless it is given. Without it the status has `"covers_late_failures": false`, and `reconcile` and the console say that late failures aren't covered.
`check-gateway` fails an adapter that promises the rows and lacks one, and calls one that doesn't promise them `limited`.
Its last line, which at first still read "Reconciled.", is "Reconciled, apart from late failures." The console says only that the totals match, and no JSON has `reconciled` without `covers_late_failures`.
The exit status of `reconcile` doesn't change. The protocol's least feed has no such rows, so a status of 1 would last for ever with every plain adapter, and would hide the real breaks.

**Without such rows,** the only other sign is a read of that very operation. So unless they are promised, the leader that reads a gateway's feed goes over it again and again, reads each operation, and passes a decline on as its callback would (`Rereading`, `FeedSweep`).

| Choice | Why |
| --- | --- |
| It follows the feed, and not the shards' histories, as the reading after a restore does | Rows have numbers, so a new leader can start anywhere. Nothing is saved, and splits and eviction don't matter. One reader for each gateway also makes one pace |
| Laps over the last hundred rows, the last ten thousand and so on take turns | A young operation is read soon, and an old one still in the end |
| A failure row in the feed doesn't switch it off | A row for a capture says nothing of payouts |
| It takes only turns that no call waits for, and pauses 30 s after a refusal | We first charged it to the polls' share. At a declared rate of 6, one pass over 202 operations then took over ten minutes |

**What is left.** A pass grows with the feed, so in a long one a failure is booked late, and its seller may have been paid. No rule bounds that time: the protocol lets any operation fail at any age, and only a read of its own checkout or payout shows it.
Finding each within a minute takes a read of everything in each minute, which no rate limit allows for ever. Holding payouts for a pass leaves the failure that comes just after its read. So `reconcile` still doesn't vouch for late failures there.

**Cost.** Up to [5 reads a second](rereading-spends-the-providers-quota.md), or 50 under a declared rate, at each gateway that doesn't promise the rows. The protocol has three more row types. Nodes of 0.3 take them for unknown rows, and a mixed cluster's feed waits at the first of them, so upgrade nodes before adapters.

**Test.** `TakenBackSaleTest` loses the callback, with and without the row. `RereadingTest` has each kind of operation, an old one, and the rate. Its `failuresAllOverALongFeedAreBookedWithinAMinute` is expected to fail. `CheckGatewayIT` has the check, and `LateFailureCoverTest` and the console's `health.js` the warning.
