# restore-refunds-a-completed-order

**Found by** a model-run test of restores.

**How it showed.** An order completed after the backup, and one of its captures then failed. Sent again, it was undone, and its other leg, which had shipped, was refunded.

**Cause.** The search showed that capture as `declined`, and the saga took this for its first answer.

**Fix.** A declined capture that has a row in the feed was made. The order is completed first, and the failure is booked after it, in one command. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history`; the planted bug `failed-late-as-declined`.
