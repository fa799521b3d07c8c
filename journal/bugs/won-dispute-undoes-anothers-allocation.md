# won-dispute-undoes-anothers-allocation

**Found by** a model-run test on real processes.

**How it showed.** Of two disputes on one capture, one was allocated and the other won. The allocation was reversed, and couldn't be made again.

**Cause.** A win names only its capture, and counted for allocated disputes first.

**Fix.** Its amount tells whose it is (`Reallocations.afterWin`). If an allocated dispute and another have the same amount, nothing tells. The allocation is then undone, since finance can allocate the other, but could never take one back. [The first fix missed partial wins](partly-won-dispute-confuses-allocations.md).

**Test.** `FundedLegTest`.
