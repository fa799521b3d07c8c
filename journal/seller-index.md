# Finding a seller's entries without a key for each

A statement's first page must take under 50 ms with 20 million checkouts stored, for the busiest seller too, and needs
the balance at any date. But every sale's leg is posted on three replicas, 100,000 to 250,000 times a second. The budget
was 10 bytes and 0.15 us more an entry, for this and the [hash chain](hash-chain.md) together.

## Options

`JournalCostBenchmark` posts 8 million sales for 200,000 sellers (Zipf 0.8) to one replica's real history file and
RocksDB index, and reports the thread's CPU for the last 5 million. RocksDB's own compaction threads aren't counted,
which flatters the second row. The rows ran one after another on a shared, busy 32-core virtual machine.

| An entry costs | Post, ns | Index, ns | History, bytes | Index, bytes | A page of 100, us |
| --- | --- | --- | --- | --- | --- |
| No index and no chain (7400cf5) | 935 | 47 | 64.6 | 0 | |
| A key for each entry, markers and the chain (c73afac) | 1,340 | 1,796 | 78.5 | 19.1 | 1,327 |
| **A back pointer in each entry, markers and the chain** | 976 | 72 | 68.3 | 0.3 | 668 |

The 0.3 is from a run of 80 million entries; in the short run the index never left memory. In that long run a page took
694 us, so ten times the data changed little. The machine's speed drifted by half between runs, so the first and last
rows were repeated in pairs. The last cost 66, 108, 68, 44 and -92 ns more in five pairs, posting and indexing together.

Back pointers won on everything, reads included. With four legs, a key for each entry would have added about 130 bytes a
replica and 26 us of CPU over three replicas to each checkout; the choice adds 16 bytes and about 1 us.

## How it works

- Each entry holds the distance back to the same seller's last entry in that currency: about 3 bytes. The newest position
  and the count are in the account, which made the checkpoint image a quarter larger (8.5 to 10.6 MB).
- Every 64th entry of an account is followed by a keyed marker with its time, position and totals. A shard's times never
  go back, so a date is a binary search over markers and a walk of at most 64 entries. Most sellers never get a marker.
- Entries are numbered within their account, and a cursor is a range of those numbers. That pins a statement's end on its
  first page, serves both orders, and makes a forged cursor harmless: it is never a file position.
- Some CPU came back because the account now points at its shard's totals, where each entry used to look up the currency.
- The first entry of a UTC day is preceded by the shard's totals, one record for each currency, since all currencies in
  one record could pass the size limit for a record.

## A checkout's entries

The first idea was to read each seller's entries between the checkout's start and finish. That is wrong in two ways: the
two shards' clocks may differ by any amount, and a refund can come months later. So:

- Every entry of a checkout *other than a sale* is added to a keyed list. Those are a small share of all entries.
- A completed checkout has exactly one sale for each leg. The search starts at the time of completion and widens both
  ways, at most 1,024 entries a call, until it finds it. A bad clock costs time and never the answer; a test sets the
  clocks a day apart.

An open checkout's sale may be in the ledger before the checkout hears so. [The list then asks both shards](bugs/entries-omit-a-posted-sale.md).

The search is slower than I guessed: 35 ms at the median for a seller with 14,000 sales a second, in a store that was
loaded under overload, where completions presumably trailed their postings by hundreds of milliseconds. Storing each
sale's position in the checkout would make it one read, for about 5 bytes a leg. A rare read didn't seem worth that.

## Not done

Pages are read on the shard's lane. The walk is at most a few hundred reads beyond the page itself, which is under a
millisecond from the page cache, but each could be a seek on a slow, cold disk. With the files dropped from the cache on
this virtual machine, the slowest of ten pages took 24 ms.
