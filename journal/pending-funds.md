# Pending funds

**Problem.** A sale could be paid out within a minute and then refunded, which left its seller in debt. Legs must be able to wait,
by the million and for weeks, for a time or for delivery.

**Where the state lives.** Only the last row was built; the others were ruled out by reasoning.

| Option | Against it |
| --- | --- |
| On the checkout shard, which posts the sale late | Clearing would disagree with the gateway for weeks, and a completed checkout would have no entries |
| On the checkout shard, which posts the moves through the outbox | A batch can end between a sale and its move, and a payout can slip in. A final checkout would stay open, and a split would have to carry its deadlines |
| New kinds of sale and refund that post straight to `pending` | Six more kinds, and every reader of `sale` would miss some sales. It would save one entry a leg |
| One pool for each seller | A refund of an old order would draw on a new one's funds, and a release would no longer know its amount |
| **On the ledger shard, for each leg** | A deferred leg costs two more entries, and five keys in the index. [It then had two](short-records.md), and [now usually none](plain-legs.md) |

The sale carries its terms through the outbox. The ledger shard then has one rule, as [clawbacks](clawbacks.md) do: until the release, a leg has
pending what its entries have earned, if that is above zero. Declined refunds, won disputes and late failures need no code of their own, and
neither do payouts, runs or reconciliation. One case needed more: a chargeback that overtakes its capture is posted *before* the sale, so
the sale looks for earlier entries of its leg.

Times use the [deadline index of parked holds](parked-holds.md). A release has no gateway call, so it needs one step where an expiry needs two.

**An unused feature costs a checkout no bytes.** A seller's row has four more words only on pages where some seller has had pending funds, and
totals are stored without them until then. That also keeps them readable by release 0.2 during an upgrade.

**Debts are searched for, not indexed.** An index would look at every posting, and grow with the debtors. The search is paced at 8,000 accounts a step.
It was timed only with 4,000 sellers: 59 ms, cold.

## What the drill found

We expected flat memory, since the image holds only cursors. With 4 million legs the live heap rose to 302 MiB, and after their
release to **763 MiB**. A history's new keys stay in memory until its next checkpoint, and checkpoints followed only the log's length. A release
of 64 legs is a command of two bytes that adds 128 keys, so none came. Now a node's keys count as 64 bytes of log each, whichever is
more. With twice the legs, the heap then stayed under 275 MiB.

That second run released about 16,000 legs a second, where the first did 53,000. The machine's load average was 60 to 100 against about 35, and more look-ups went to
the index on disk. We didn't separate the two. Its legs also fell due before the sale had ended, at which the script gives up, so we paused that and
sampled the heap with `jcmd`: every 20 s for six minutes, and at the end. Its closing checks didn't run; those of the first run passed.

## Checks

The suites `pending`, `pending-upgrade` and `pending-splits` replay the journal, and check every leg at every payout. `lost-releases` restores a backup.
Each of eight planted bugs is found by the first seed. A ninth wasn't in 400 seeds: a ledger shard that takes a deferred sale just before its own
upgrade. That window is too short, so only a unit test holds the rule.

`verify` recomputes the pending account like any other. [Since 0.4](bugs/checks-miss-old-and-pending-entries.md) it also compares that with the legs' own records.
