# console-overlooks-reserves-and-changes

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** A release said that all of it becomes payable, though a reserve took a share. A payout above a kept
balance passed its review. A search counted a pending refund as refunded. A refund could be confirmed at an amount, or
with shares, that a chargeback had changed.

**Cause.** Each dialog went by the figures of the page behind it, which were too few or seconds old.

**Fix.** The ledger shard tells what the reserve would take, as `to_reserve`, and the result reads the reserve's entry.
The reviews of payouts and refunds read the cluster. A full refund isn't sent if another amount remains, nor a funded
one if its shares have changed, unless it is the repeat of a lost request. The search shows pending refunds apart. The
page still subtracts the kept balance itself, since no call gives the difference.

**Cost.** One or two more reads for a release or a review. The first version put `to_reserve` into every read of pending
funds, and the simulation found that it then differed from their list. Now it comes only with `preview=release`.

**Test.** `console/test/whole-truth.js`: the tests of a release, a search and a refund after a chargeback.
