# An account with earlier money read as overdrawn (fixed)

A model-run test on real processes found it in 0.7.0. The Stripe account held 100,000 before the cluster. Once the platform had moved that
to its bank, `reconcile` failed for good, and a run's preview asked for money.

The log of transactions began at zero. It now begins with a `bank_transfer` row for each currency's balance, less what Stripe lists from the
log's first second on. That takes one read for each currency and one more, at the founding. `check-stripe` now compares the ledger with the
balance itself. `QuietStripeTest.moneyFromBeforeTheClusterIsItsOpeningBalance` shows it. [A later fix](opening-balance-is-off.md)
replaced the subtraction.

A cluster that 0.7.0 founded gets no such row. Its log keeps no sum to compare the balance with, and omits reserves.
