# position-check-does-not-wait

**Found by** 2,000 new seeds of the simulation's suite `faults`: 7301882, on commit 0dbfde5b. It is a fault of a check, not of the product.

**How it showed.** "The gateway holds {EUR=4815, USD=7546}, but its position is {}."

**Cause.** The lead of the shard that reads the feed moved just before the check's last read. A new leader sums the feed again from the last saved position, and the status said so, with `balances_up_to` 0.
`reconcile` waits until that has reached `position`. The check didn't.

**Fix.** The check waits for it too, within the same 60 s, and then compares the same amounts.

**Test.** On that commit, with only this change, the seed meets the same status and passes.
