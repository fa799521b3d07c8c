# A run that had seen nothing pending didn't wait for later sales (fixed)

A model-run test on real processes found it. A run was made while payouts were paused and Stripe had nothing pending. A seller then sold,
and after the resume their payout of 108,900 was declined, while Stripe had 116,490 pending.

**Cause.** A reading with nothing pending lifted the ceiling for every seller, for up to ten minutes if it went unused.

**Fix.** Every step has a ceiling. A seller who doesn't fit is postponed, and is paid regardless only if a reading that began afterwards
shows nothing pending.

**Cost.** A payout that Stripe will decline for lack of funds leaves about a second later, after one more read of the balance.

**Test.** `WaitingRunTest.aRunThatSawNothingPendingWaitsForWhatIsSoldDuringAPause`.
