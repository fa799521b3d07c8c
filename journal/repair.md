# Repairing damage without deleting anything

**Problem.** Version 0.2 assumed one damaged replica at a time, and answered any damage by forgetting. One flipped bit in each
node's log was taken for a torn tail, and 75 of 200 confirmed checkouts read wrong with every node ready. One bit in each
history made all three replicas delete themselves. A valid block of another shard passed its checksums, and an unreadable
sector stopped a node at every start.

## Checksums that know their place

Positions in a history are in cursors, indexes and backups, and must be equal on replicas of both versions. So a record
can't grow. Its checksum is XORed with a hash of cluster, shard and position, and only in the file: memory, packets and
backups have the plain form. That needs no agreement between replicas, and the loop does nothing new; the worker copies
each block once. Switching at an entry of the shard's log would have kept the files byte for byte equal, and left all older records unprotected for good.
Here the scrubber rewrites them. That write can tear inside a checksum, so in the stretch being rewritten each of its four bytes may be old or new.

An unreadable sector reads as zeros. One mechanism then repairs both, and the write that repairs it makes the drive remap it.

## Torn or damaged

| Evidence that a bad record had been synced | Cost | Covers |
| --- | --- | --- |
| The next segment's link | Was there | All but the last segment |
| A later record that began a write, shown by the complement of its salt | None | All but the last write, if something after it survives |
| A marker after each sync | A write for each batch | Not built. It shares a sector with what it vouches for |
| A summary in a file of its own | Two small syncs a second, off the log's thread | Also a lost or zeroed tail |

The summary matters for another reason. All shards share the log, so a hole is of an unknown shard, and with only the hole
to go by every shard without a later entry must count as damaged: two such nodes halt the directory and every idle shard. The
summary says how far each log went. A replica that is short of that counts as damaged only while no peer's log reaches it.

[Five replicas](five-replicas.md) repair in the same way, from any peer, and bear two logs that were cut short.

Entries behind a shard's hole are dropped, not spliced with a peer's. With holes in the same shard on all three nodes, every entry
may survive twice and the shard still halts. The files are kept.

## After damage in the middle of an apply

The state may be half changed. Copying a peer's state fails when all three meet damage together, so the replica reads its
checkpoint and its share of the log again, as at a start. A replica that waits for a repair still serves its own history, or three would wait for each other.

**What failed.** Seed 34 of `damaged-histories` halted with every record intact somewhere. The damaged record came from the
last committed entry. The peers had that entry but not the news of its commit, and under the restart rule they waited for the
replica that waited for them. Letting it answer their probes fails when its log is the longest, since nobody else may then lead. Now it tells
them that the entry is committed, and they apply it without a leader.

## Results

`scripts/simulate.sh damaged-logs --seeds 500` damages two or three nodes, as a rule with one lagging: 340 seeds were repaired, 160
halted, and none lost a checkout in silence. Before the restart rule counted a log that was cut short as damaged, 3 of the first 39 did.

Of six planted bugs in this code, five are found within 40 seeds. Ignoring the summary's positions isn't found in 600, probably because the suite's last checkout
leaves later entries that say the same. `WalTest` covers that case.
