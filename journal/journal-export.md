# Reading a period of the journal

**Problem.** An export of one hour, or the check of one day's settlement file, read the whole history.

| Way to find a time | Against it |
| --- | --- |
| The start of its day, which a shard has already | A day of the sale is billions of entries |
| A binary search of the file | A record's start can't be told from an arbitrary byte |
| A key for each minute | A quiet minute has none, and a busy one is 500,000 entries on a shard |
| **A keyed mark after each 4,096 entries** | One more record in 4,096. Older history has none, and falls back on its day |

**`reconcile FILE` on 10.2 million rows.** One run each, on the same cluster and six crowded cores.

| | Time | Of which the journal | CPU | Resident |
| --- | --- | --- | --- | --- |
| One reader, pages of 10,000, the quick compiler only | 290 s | about 200 s | 247 s | 579 MiB |
| Four readers, pages of 2,000, the optimizing compiler | 123 s | about 70 s | 156 s | 371 MiB |

With `--from` it now starts a day before the period, and reads older entries only if some row has no posting by then. It always reads
on to the present, since a break can correct an operation much later. It no longer sees a second, much older posting of an operation that agrees;
the check of that older period does. [That saving was later undone](bugs/checks-miss-old-and-pending-entries.md).
