# two-shards-swap-a-runs-last-money

**Found by** `RunPaceTest.alsoIfItsNodesAreDistant`. It came with [allowances](../allowances.md), so no release has it. **Fixed.**

**How it showed.** With nodes 100 ms apart, a run had paid 3,998 of 4,000 sellers after 13.5 s, and paid the last after 22.4 s.

**Cause.** Two shards each had 1,000 left at one gateway, and each needed 2,000. Both borrowed the other's 1,000 at once, and it took seven tries until one could pay.
Their random pauses were too short to part them, since a try takes about 750 ms at that distance.

**Fix.** A shard that is short again for the same seller, and has lent to a lower id since its last try, first waits for as long as that try took (`RunAllowance`).
Single payouts keep only the random pause.

| When the last payout reached its gateway, in seconds of one simulated run each | 50 ms one way | 56 ms | Eight other distances from 44 to 60 ms |
| --- | --- | --- | --- |
| Before | 22.4 | 16.9 | 12.2 to 18.1 |
| Wait after any loan from a lower id that didn't help (dropped, since it also waits when nobody contends) | 18.4 | 18.1 | 12.2 to 18.1 |
| **Wait after lending to a lower id** | 16.5 | 16.9 | 12.2 to 18.1 |

**A wrong guess.** We first suspected [the rebuilt budget](../fair-lanes.md), since the test had passed before it. We didn't bisect for the change that brought the two shards into step.

**Test.** `RunPaceTest`, which allows 20 s. A client now sees the run completed after 17.6 s.
