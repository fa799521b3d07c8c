# run-pays-only-the-largest-amount

**Found by** a model-run test on real processes.

**How it showed.** A run paid 999,999,999,999 of a larger balance, and listed nothing as unpaid.

**Cause.** The balance was cut to the largest payout, with no note.

**Fix.** The rest is listed as `too_large`, and the next run pays it.

**Test.** `GatewayFundsTest.aRunListsWhatIsAboveTheLargestPayout`.
