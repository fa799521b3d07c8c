# console-release-goes-stale

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** "Release $100.00" released $1,000, after a dispute was won while the dialog was open.

**Cause.** A release names no amount, and the dialog took its own from the page behind it.

**Fix.** It reads the funds when it opens, and [again when the user agrees](../dialogs-that-go-stale.md). If the amount
or the reserve's share differs, it shows those and sends nothing.

**Cost.** One more read. The dialog no longer opens while the seller's ledger shard can't be read.

**Test.** `console/test/stale.js`: a release isn't sent at its old amount.
