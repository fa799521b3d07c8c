# Cutting the power of real nodes

Killing a process doesn't drop its unsynced writes, so it can't show a missing fsync. [`scripts/power-cut.sh`](../docs/internals/testing.md#power-cuts) shuts
each node's file system down instead. Builds that skip syncs show that its audit would notice. These runs are of 0.2.2, with 4 cores each:

| Build | Cuts of one node, and of all | Result |
| --- | --- | --- |
| As it is | 5 and 5 | Every promise kept, with 86,745 checkouts accepted |
| `--sync-only 1`: one log write in a hundred is synced | 4 and 4 | Fails: acknowledged checkouts read as 404 |
| `--sync-only 0`: none is | 1 and 1 | Fails: the nodes don't serve again after the cut of all three |

One run of 7e278433, on six busy cores, had three cuts of one node and three of all. It kept every promise, with 72,176 checkouts accepted.

Two runs of 0.4, on four busy cores, had seven cuts of one node and five of all between them. They kept every promise, with 83,839 and 87,353 checkouts accepted.

At this rate RocksDB writes no table, so each start rebuilds the indexes.

A build of 0.7 (460e8a8c) passed `RATE=500 scripts/power-cut.sh` on 16 cores that it shared at a load of 37. It had 14 cuts, of which seven struck all nodes, and accepted 99.3% with repeats.
An earlier build had kept every promise at a load of 110, but failed with 39% accepted.
