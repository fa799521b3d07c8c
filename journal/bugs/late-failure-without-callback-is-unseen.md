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

**What stays is a limit of the gateway,** and is among the guarantees' assumptions. With an adapter that writes no such row, a lost callback still goes unseen. The only other sign is a read of that very operation, or of a capture's authorization, and the protocol sets no time after which one can't fail.
So a rule that stops reading an operation misses a failure that comes after its last read. One that never stops needs ever more reads to find a failure in a given time: one pass over a minute of the sale is 1.5 million reads, at best.

A bounded re-read would find some failures, so this is no proof that nothing can help. None was built, because none closes the bug:

| Rule | It finds | It misses, or costs |
| --- | --- | --- |
| Read each operation once more, after a fixed time | The failures within that time | All later ones. It makes at least 25,000 reads a second in the sale, at a gateway whose limit the payments share |
| The same, only while the gateway is idle | The same, but late | All later ones. An hour of the sale leaves 90 million reads, which take ten days at 100 a second, and the sellers are paid meanwhile |
| Sweep the whole history at a slow pace, for ever | Each failure in the end, while the pace exceeds that of new operations | A pass grows with the history, so there is no time by which a failure is booked |

After none of them could `reconcile` vouch for the books. Each needs a saved position in every shard's history, which must survive splits and restores.

**Cost.** The protocol has three more row types. Nodes of 0.3 take them for unknown rows, and a mixed cluster's feed waits at the first of them, so upgrade nodes before adapters.

**Test.** The simulation's `reconcile` suite, whose gateway doesn't repeat a failure's callback until it is taken. `TakenBackSaleTest` loses the callback for certain, and its `andWithoutOne`, for an adapter without such rows, is expected to fail. `CheckGatewayIT` has the check, and `LateFailureCoverTest` and the console's `health.js` the warning.
