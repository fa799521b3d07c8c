# late-failure-without-callback-is-unseen

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A capture and a refund failed late, and their callbacks were lost. The books kept both, and `reconcile` exited 0.

**Cause.** The settlement feed had no row for a failure.

**Fix.** A failure has a row: its operation's again, with the type `capture_failure`, `refund_failure` or `payout_failure`. It stands in for the callback (`FailureRow`), and is never matched or summed, so a failure that comes both ways is booked once.
The simulator writes it, a settlement file may have it, and `check-gateway` looks for it.

**What stays.** With an adapter that writes no such row, a lost callback still goes unseen. The only other sign is a read of that very operation, or of a capture's authorization, and the protocol sets no time after which one can't fail.
So a rule that stops reading an operation misses a failure that comes after its last read. One that never stops needs ever more reads to find a failure in a given time: one pass over a minute of the sale is 1.5 million reads, at best.

Reading each operation once more, or sweeping old ones at a slow pace, would find some failures. Neither was built. The first adds about as many calls as the payments make, at a gateway whose limit they share, and after neither could `reconcile` vouch for the books.

**Cost.** The protocol has three more row types. Nodes of 0.3 take them for unknown rows, and a mixed cluster's feed waits at the first of them, so upgrade nodes before adapters.

**Test.** The simulation's `reconcile` suite, whose gateway doesn't repeat a failure's callback until it is taken. `TakenBackSaleTest` loses the callback for certain, and its `andWithoutOne`, for an adapter without such rows, is expected to fail. `CheckGatewayIT` has the check.
