# recover-cant-book-while-payouts-paused

**Found by** a model-run test of the operator's tools.

**How it showed.** An operator kept payouts paused through `recover --resume`. The bank then paid a lost payout, and `recover` exited 3 with "new payouts are paused". The money stayed payable, and the first run after the pause paid it again.

**Cause.** `recover` books a payout with the command that a client's repeated request uses. That passed a pause only before the resume.

**Fix.** It also passes when the payout's row is a break, since it is then booked from that row and can send nothing. Refunds are booked by a command that no pause stops.

**Cost.** None.

**Test.** `PausedRecoveryTest`.
