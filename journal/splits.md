# Splitting a checkout shard

## The problem

A shard's leader runs on one core, and `init` fixed the number of shards. So a cluster gained little beyond twice its first
size. Shards must multiply while they serve, and keep every promise about ids, the outbox, cursors and reconciliation.

## Options

| | The child is a fork of the parent's replicas | The child is a new group that copies its half (chosen) |
| --- | --- | --- |
| Its history | Points into the parent's, or is a whole copy of it | Its own, with only its half |
| Moves, repair, scrubbing, backup | Each must learn of a second history, or of a chain of them | Unchanged |
| The restart rule | Needs an exception, tied to where the parent's log stood at start | Unchanged |
| A state copy that skips the split entry | Must make the child's replica some other way | Nothing to skip |
| Disk, after three doublings | 8 times the old history, once children have moved away with it | 2.5 times |
| Where the child starts | On the parent's nodes, and then three moves | On the emptiest nodes |
| Cost | None at the split; the history is copied with each move | Half of the history passes through the child's log |
| The moved ids wait for | An election | Two commits and a read |

The fork looks cheaper because it takes one entry. But a split is only wanted when nodes join, so the child moves at once,
and the history is copied anyway. The disk figures are arithmetic. The fork was not built.

The usual argument against a second group is that two logs must agree. Here they needn't. The parent decides alone, in
one entry, and appends what the child needs to its own history. The child only ever reads committed history, at its own
pace. No step is undone, so there is no abort, and whoever leads the child goes on from the child's state.

## The steps

| Step | Decided by | After a crash |
| --- | --- | --- |
| The child is listed, as `NEW` | The directory | A dead host is replaced with no operator, since the child holds nothing |
| All its replicas are current, so it is `FILLING` | The directory | From here it is an ordinary shard |
| It copies the records of its half | The child's log | It goes on from the position in its state |
| The ids are given up | **The parent's log** | The entry is repeatable, and the handover is in the history for good |
| It has copied the handover, and owns the ids | The child's log | The parent redirects callers, with or without the directory |
| It is `OWNING` | The directory | Only saves the redirect |

## What each promise needed

- **One owner.** Checking each command when it is applied would have touched every saga, and the leader's memory too: early
  captures, early completions, ids proved new. Instead the parent's role as leader ends before the entry is proposed, and a
  new one starts after it. All of that code already survives an election. The price is that of a hand-over: inherited
  gateway calls are spread over a second.
- **The outbox.** Both shards relay what was owed, under the parent's stream. The child's own stream numbers on from there
  and waits for those, so a refund can't overtake its sale. The ledger is unchanged. Draining the outbox first was
  rejected, since a slow ledger would then stop the shard.
- **Cursors.** A cursor is padded with the new shards. Copies aren't events. A child's page is held back until the cursor has
  passed the parent's end at the split, which keeps one checkout's events in order.
- **Reconciliation.** The child gets the parent's progress, with positions translated, and each side drops what isn't its own.
  While a child fills, rows go to both. Caches of rows that were sorted before the child was known are emptied. Breaks move
  with their checkouts and keep their ids.
- **Backups.** A filling child's image is taken before its parent's, so it is never ahead. A parent refuses a backup that
  doesn't know its child. Refusing backups during a split was rejected, since a long history takes long to copy.

## When

A whole generation is split when the nodes would be founded with 1.5 times as many shards. Unequal shards would let the
largest set the pace, and there are no merges, so a node that only replaces another must split nothing.

## Measured

All on one virtual machine of 32 vCPUs that other jobs kept at a load of 70 to 125, one run each. So only CPU time and
audits mean anything.

| Run | Result |
| --- | --- |
| `OLD_TPAY=... NODES=9 scripts/drill.sh grow 300`: founded by 0.2.2, upgraded, grown from 3 nodes to 9, all under load | 12 checkout shards became 24, and all had settled 21 s after the new nodes started. Every window accepted 100%, and the audit was clean |
| `scripts/simulate.sh grow-24 --seeds 4`, under faults | 12 became 48 |
| `scripts/drill.sh steady 250` on 3 nodes, with 12 and with 96 checkout shards | 44% and 56% of a core for each node |
| `scripts/drill.sh one-ledger 3000` | The leader's reactor used 15% of a core, or 50 us a checkout |
| The same at 6,000 | 12%, but the checkout nodes were overloaded and accepted 66 to 99% |

Not measured: a split with gigabytes of history, the pause at the split, and the rate of a grown cluster against one that was
founded large.

**The ledger's ceiling.** 50 us a checkout is 20,000 a second for one shard, and 240,000 for the 12 of a cluster founded
with three nodes. That is above 200,000, but it is an extrapolation with little margin. The second run suggests that fuller
batches cost less. Against that, a grown cluster's batches come from eight times as many shards, the busiest seller's shard
has more than its share, and each ledger leader needs a reactor to itself.

## What the tests got wrong

- The planted bug that takes a parent's image before its child's survived 230 seeds of `split-restore`. Only completed
  checkouts were made there, and a backup's hold stops those, so the child never got ahead. `split-backups` uses declined ones, and finds it.
- The fence went by the placement's owner, which lags. It now asks the replicas, and so also catches a parent that calls the
  gateway for an id that it has given away. Its first version asked only the parent's, and blamed the child when those were down or behind.
- `grow-24` wanted every node to lead a checkout shard. The only ledger shard's leader is spared those on purpose.
