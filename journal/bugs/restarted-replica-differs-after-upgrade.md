# restarted-replica-differs-after-upgrade

**Found by** the suite `parts`, once it started at the level of 0.6 instead of 0.4. No release had the bug.

**How it showed.** All four seeds: when a ledger shard rose to V0_7, a replica that had just been loaded from its image got another state than one that had kept running.

**Cause.** `DueSales` belongs to V0_7, and is in no earlier image. But the command that tells of releases, which exists since V0_5, already moved its `nextToldAt`. A rolling upgrade restarts
every replica at another moment, so each would have entered V0_7 with another value. The field only decides which history may be evicted, and no money depended on it.

**Why nothing saw it.** Every suite with pending funds upgraded from 0.4 or 0.2, where that command doesn't exist. The one upgrade that can be rolled was the least tested.

**Fix.** It notes nothing until a sale has been taken, which happens only from V0_7.

**Tests.** `parts`, and the planted bug `told-below-its-level`. The suites of carts, pending funds, splits, support and books now also upgrade from 0.6.
