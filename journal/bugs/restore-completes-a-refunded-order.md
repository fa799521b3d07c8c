# restore-completes-a-refunded-order

**Found by** a model-run test of restores.

**How it showed.** With a search that lagged, an order that had been canceled and refunded came back `completed`, and its seller was paid.

**Cause.** One empty search for the void and the reversal was believed at once.

**Fix.** No record is read before the lost cluster's last request must show, and one that lacks a row of the feed is read again. See [Deciding nothing again](../recovery.md#deciding-nothing-again), which also has the cost: sales wait for `recover --resume`.

**Test.** The suite `lost-history`, whose search lags by up to 29 s; the planted bug `read-record-early`.
