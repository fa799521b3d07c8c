# old-data-gives-short-answers

**Found by** a model's reading of the manual and the journal.

**How it showed.** The search misses a payout that ended before 0.5, and the audit log has nothing of that time.

**Cause.** Those releases stored neither an index of payouts nor acts.

**Fix.** Once all nodes run 0.6, each ledger shard indexes its old payouts and returns, in one pass over its history
(`OldPayouts`). Until that is over, a search that finds nothing gets 503. We first meant to start the pass when the level
rises, but that code also runs whenever a checkpoint is loaded, where it must write nothing. We also feared that the pass,
which ends where 0.5 began, misses a later return of an old payout. It doesn't, since that is indexed as it is booked.

**Open** for the audit log, where no fix exists. Those releases didn't store who canceled a checkout or changed a setting.
Refusing to list such a period would bring no act back.

**Cost.** One read of each ledger's old history, in small steps that yield to payments.

**Test.** `OldPayoutsTest`. Its `soIsWhoPausedPayouts` is expected to fail.
