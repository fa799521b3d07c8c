# stuck-refunds-pass-for-a-slow-service

**Found by** a seeded test, when other changes shifted its draws.

**How it showed.** A gateway always refused 45 refunds, and took nearly all others. For 30 s, every new refund got 429. That happened in 6 seeds of 40.

**Cause.** A lane counted as slow if it settled a call soon after refusing several new ones. The stuck refunds had waited for their first turn, so the first good refund met that rule. The stuck ones then filled the slow lane's room, and no further refund could show that it was well.

**Fix.** A lane must have been settling calls for a second before it can count as slow. The slow start bounds it until then. None of 120 seeds fails.

We first suspected the distrust of a limit that was learned in a flood. The same six seeds failed without it.

**Cost.** A service that is slow is known as such up to a second later.

**Test.** `StuckPaymentsTest.refundsThatAreAlwaysRefusedKeepNoOthersOutAmongStrays`.
