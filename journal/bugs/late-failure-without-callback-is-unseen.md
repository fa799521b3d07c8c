# late-failure-without-callback-is-unseen

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A capture and a refund failed late, and their callbacks were lost. The books kept both, and `reconcile` exited 0.

**Cause.** The settlement feed had no row for a failure.

**Fix.** A failure has a row: its operation's again, with the type `capture_failure`, `refund_failure` or `payout_failure`. It stands in for the callback (`FailureRow`), and is never matched or summed, so a failure that comes both ways is booked once.
The simulator writes it, a settlement file may have it, and `check-gateway` looks for it.

With an adapter that writes no such row, a lost callback still goes unseen. The only other sign is a read by id, of every capture and refund and for ever.

**Cost.** The protocol has three more row types. Nodes of 0.3 take them for unknown rows, and a mixed cluster's feed waits at the first of them, so upgrade nodes before adapters.

**Test.** The simulation's `reconcile` suite, whose gateway doesn't repeat a failure's callback until it is taken. `TakenBackSaleTest` loses the callback for certain, and its `andWithoutOne`, for an adapter without such rows, is expected to fail. `CheckGatewayIT` has the check.
