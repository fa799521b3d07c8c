# young-copy-synced-back

**Found by** a model's reading of [the seal](../copied-folders.md), and shown by a model-run test. **Fixed,** but for the limits below.

**How it showed.** `rsync` copied all three folders, a hold was confirmed, and the nodes died before they renewed their seals. `rsync` put the copies back,
the nodes started, and the hold read 404.

**Cause.** The seal's file hadn't changed, so it was skipped and still fitted. On a file system without times of creation, a whole copy can fit too, if it
gets the seal's old inode.

**Fix.** The folder also records the inode of its newest log file, which any lost write has changed. The three nodes now halt.

| What tells a copy | Passes, of 400 small folders that were deleted and put back with `cp -a`, on ext4 with 128-byte inodes |
| --- | --- |
| The seal's inode | 84 |
| That and the log's inode | 16 |
| **Those and the log's generation** | 0 |

The log's identity can't go into the seal's own record, since a busy node starts a new file more than once a second. Nor can it have the time of creation,
for which Java gives the time of the last write where there is none. A file handle would give the generation on NFS too, but FUSE makes new handles at each
mount, and that would halt every shard after a reboot.

**Cost.** One `ioctl` and one unsynced write for each 16 MiB of log.

**Limits.** A copy that is under a second old and is written back in place keeps every inode, as a snapshot does. A file system with neither times of creation
nor generations leaves two inodes to tell by. And [a copy from before 0.7](copy-from-before-seals.md) has no seal.

**Test.** `YoungCopyTest`.
