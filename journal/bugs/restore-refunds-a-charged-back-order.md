# restore-refunds-a-charged-back-order

**Found by** a model-run test of restores.

**How it showed.** An undone order had needed no refund, since its capture was charged back. Sent again, it refunded the shopper as well.

**Cause.** The chargeback was a break that only `recover` would book, and the reversal left before that.

**Fix.** The command that reinstates a checkout books its chargebacks too, and lowers the reversal before any call is sent. One that comes before the resume withdraws the reversal that waits. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history`; `RecoveryTest.aChargebackBeforeTheResumeStopsAReversalThatWaits`.
