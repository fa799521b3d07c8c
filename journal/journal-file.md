# The journal is a file, not RocksDB

These are [speed runs](README.md#reading-older-entries) from before 0.3. The method is that of [the prototypes of the log](commands-in-the-log.md).

| A journal entry | To post, all threads | To export |
| --- | --- | --- |
| **Appended to a file** | 1.0, 1.2 and 1.2 us | 0.06 to 0.07 us |
| In RocksDB, under its number | 2.2, 2.4 and 3.1 us | 0.4 to 0.8 us |

That is 17 us more for a checkout over three replicas, before any deep compaction. [The seller index](seller-index.md) has its own comparison.
