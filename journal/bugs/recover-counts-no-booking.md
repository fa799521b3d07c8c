# recover-counts-no-booking

**Found by** `BackupIT`, which failed once in a few runs.

**How it showed.** `tpay recover` said "0 lost payouts, refunds and late facts are booked", and had booked one. The books were right.

**Cause.** The cluster counts a booking only while its break is open. The command booked once to learn whether the cluster was promoted, waited for the feed, and reported the count of a later call. The wait grew when open checkouts came to be looked up, so the break could close in it.

**Fix.** The command asks for the stage, books only after the wait, and reports the most that any of its calls had taken up. If a seller is overstated, some may not have been booked, so it reports the last call's count, which may be too low. No cost.

**Test.** `BackupIT`. It failed only when the break closed first; no test forces that order.

The same test also demanded that only the payout is both booked and a break. That held only when no checkout was open in the backup, since such a checkout's rows are breaks until it has been looked up. It allows those sales, and nothing else.
