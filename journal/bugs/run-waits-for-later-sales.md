# run-waits-for-later-sales

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** At Stripe, a run never ended while a large seller went on selling, and eight small sellers waited behind it although their money was available.

**Cause.** The run stopped at the first seller who didn't fit, and asked for that seller's present balance, which grew as fast as the available money.

**Fix.** A step carries the most that its payouts may add up to. A seller who does not fit is `Postponed` with the amount that is due then, and the sweep goes on. A later run leaves that amount to the earlier one, and counts it as spent. Taking it over, as with the parts of a divided balance, would never pay a large seller under a daily schedule. The balance as of the start would need no state, but a command must not read old entries. A sweep holds up to 10,000 such sellers in memory, and beyond that stops at the next until some are paid.

**Left.** If transfers to the bank keep taking what becomes available, a run waits until nothing is pending or it is canceled.

**Test.** `WaitingRunTest`.
