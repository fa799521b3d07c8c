# Syncing a file that doesn't grow

These are [speed runs](README.md#reading-older-entries) from before 0.3.

With three writers and a bulk writer beside them, *busy*, `fdatasync` after 24 KB took 650-900 us and 160-200 us of CPU on
a growing file, and 350-410 us and 70-78 us on an existing one. The log now writes over its old segments.

## Fewer syncs, and direct writes

In 0.5 the log took 32 us of a checkout at 6,000 a second, two thirds of it in the kernel. A loop in C, on ext4, gave this CPU for a synced write, in us, in two runs:

| | 12 KB, growing | 12 KB, written over | 48 KB, growing | 48 KB, written over |
| --- | --- | --- | --- | --- |
| Buffered, and `fdatasync` | 53, 44 | 26, 22 | 73, 80 | 42, 40 |
| `O_DIRECT`, and `fdatasync` | 40, 36 | 18, 18 | 37, 42 | 21, 20 |
| `O_DIRECT` and `O_DSYNC` | 39, 39 | 15, 18 | 38, 37 | 19, 20 |

On real nodes that didn't show. Each row below is one run at 6,000 a second, with another variant on each of three nodes, in us of the log's stage for a checkout:

| | Starts at the first append | **Starts at the end of the turn** | That, and direct | A leader waits up to 1 ms |
| --- | --- | --- | --- | --- |
| No tick | 26.1 | 24.5 | 25.4 | |
| With a [tick](tick.md) | 25.1 | 25.4 | | 23.5 |

All are within the noise. Direct writes (9ed760a0) were removed, since some file systems refuse them, and the log would have needed two ways to write. They may pay at higher rates, where writes are larger.
The write starts at the end of the turn, which costs no wait to speak of, so that on one core the writer can't take the CPU between two shards' appends. What did help is the tick itself.
