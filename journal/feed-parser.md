# Where a row of the feed ends, and where the feed does

**Problem.** The feed's own parser guessed where the rows of invalid CSV end, by rules that about twenty bugs had added one by one. Three bugs stayed open, since no rule on a page's bytes can tell them from a true page:
[a text that imitates a row](bugs/unquoted-text-forges-a-row.md), [an adapter that caps its pages](bugs/capped-feed-passes-on-a-short-account.md), and [a page that a proxy has cut between rows](bugs/cut-first-row-books-the-feed-again.md).
One decision also rested on a regular expression over the parser's own error text.

**Choice.** Each page is parsed as plain CSV, by FastCSV, and the gateway is asked for the facts that the page lacks.

- A false or a swallowed row puts the next `seq` out of order, unless it is in the last record. So that record is asked for alone, and vouches for the page. If it differs, the reader steps back until one agrees.
- Two texts can hide a row and imitate it. Two lines then start with its `seq`, so it and the row before it are asked for alone too.
- A row that spoils its page is read alone, so HTTP frames it. The page size then starts again at 1 and doubles. Halving from 10,000 would cost 14 requests and megabytes for each bad row.
- A record with too many or too few cells doesn't spoil its page. It is an `unknown_row`.
- A short page is the end only if it is empty, or the gateway has served a longer one.
- Whether a row lacks only a known type is a field of the row.

## Confirming the end

| Option | Why not |
| --- | --- |
| Only an empty page is the end | A busy feed never has one, so it would never vouch for a payment in doubt |
| Ask again at once after a short page | At 90,000 rows a second the page has filled before the second answer comes, so two answers never agree |
| Read every page twice, side by side | It doubles the feed's traffic, and one fault would cut both |
| Start each page at the last known row, which must be there | It would also catch an adapter that keeps answering with the header alone. But a page that is read ahead has no such row, and a cut after it still passes |
| **The next poll is the second witness** | It takes no further request. The end counts as of the earlier of two answers, which makes the feed's word a second older |

That wasn't enough: [a fault that lasts](bugs/lasting-cut-passes-for-the-end.md) cuts both answers. So the end also needs a **probe**, which asks for one later row alone and must find none.
On a busy feed the next row is always there by then, so the probe aims ahead, twice as far each time, and starts from three quarters of its last distance. It proves that the feed had at most so many rows when it was sent, and counts once they are read.
Starting each probe from 0 and going four times as far left the end 6.6 s old at 90,000 rows a second and 550 ms a request, where the test allows 5.

## Figures

One thread's CPU for reading a page into rows, with the gateway's answers ready in memory. The two builds ran in turn, three times each, on cores of their own. The table has the range.

| Page | 0.4.0, ns a row | Now |
| --- | --- | --- |
| 10,000 plain rows | 2,482 to 2,616 | 425 to 516 |
| 10,000 rows with a quoted cell of two lines | 3,141 to 3,602 | 552 to 617 |
| 10 plain rows | 2,336 to 2,578 | 1,991 to 2,149 |

At 100,000 rows a second that is a twentieth of a core, where it was a quarter.

**Cost.** Each page with rows takes one more small request. A row with an unquoted line break takes two to four, where the guesses mostly took none, so a feed of only such rows is read at one row a request.
A rate limit may refuse every request that follows another, so those are tried again after pauses. That replaces the answers that were kept from one read to the next.
The pauses first ended after 3.75 s, so a feed that allowed one request in 5 s never gave a row. A 429 is now outwaited for a minute, and a slower limit still stops the feed.
A node's check of the gateway's identity and its canaries take one unconfirmed page, since each checks what it sees in another way.

## What survives a collection

The feed's buffers were 60% of what survived a young collection. Three things now keep less.

- A page waits for the request that vouches for it. It waited as 170,000 objects, and is now one array of cells.
- The reader's cache keeps rows for 15 s. It now keeps them in blocks that it uses again (`RowBlocks`).
- A shard keeps only those rows of a batch that didn't match at once.

We expected the array of cells to save CPU too, and it doesn't. In `MatchingCostBenchmark`, three runs each in turn on a busy machine, reading and sorting a row took 1,267, 1,025 and 827 ns before, and 1,218, 942 and 1,006 after.
Each cell is now copied once more, and still becomes a string. What survives a collection wasn't measured again.

## On bytes

One node reads the whole feed. On three nodes of one core that made it 9% busier than the others, and the busiest node sets the capacity. Each row went from bytes to characters, to cells, to six strings and back to bytes.

A `Row` is now its binary form, written straight from the cells. There is still one parser, one set of rules for a row and one reader of references, and every row takes them.
All builds in the table but the first also had [a parser of our own](#a-parser-of-our-own), which is gone.

| | A warm thread, ns a row | Of which the CSV | Bytes allocated | In the cluster, the reader's extra µs a checkout |
| --- | --- | --- | --- | --- |
| Before (cba98e11) | 918, 1,129, 910 | 334, 406, 337 | 1,426 | 6.1, or 9% of a node |
| Rows on bytes (64434a06) | 745, 562, 611 | 181, 134, 146 | 805 | 4.1, or 6% |
| Each sorted as it is read, with one hash for a checkout's rows (fa3f1417) | 569, 656, 574 | 141, 167, 147 | 625 to 721 | 6.0, or 9% |
| Fewer copies of pages and slices, and rehearsed nodes (fb75c74f) | | | | 3.4, or 5% |

The thread read and sorted pages of 10,000 rows, with the builds in turn on a busy machine. The last column is from one run each of `sale.json` at 10,000 with `--stages`: all of that node's CPU but the compiler's, less the others' mean.

We expected 150 ns a row, and got 600. The profile is now flat, with no method over 5%. We also expected much from sorting a row while it is in the cache, and that is within the noise.
Its run in the cluster was as bad as the first. The compilers were still busy in it, and the samples looked like code that had yet to be optimized, but we didn't confirm that.

Dealing the pages to several nodes wasn't built. It would move about 2 of the remaining 3.4 µs, add a copy of each page over the network, and let the loss of any of those nodes delay the feed.

## A parser of our own

`CsvRecords` (3b1401ee, 137 lines) cut a page's bytes into cells without making characters of them. It agreed with FastCSV on 1.2 million random texts, which had stray quotes, invalid UTF-8 and five kinds of byte order mark.
To see its gain alone, two builds that differed only in the parser ran in turn, three times each, on cores of their own in a busy machine.

| ns a row | `CsvRecords` | **FastCSV** |
| --- | --- | --- |
| The warm thread above | 1,107, 804, 851 | 1,130, 1,302, 921 |
| Of which the CSV | 243, 198, 201 | 428, 488, 354 |
| The reader in `MatchingCostBenchmark`, which reads 60 pages where that thread reads 300 | 873, 960, 712 | 851, 783, 784 |

It saved about 230 ns a row, or under 1 µs for a checkout of four rows, and the second benchmark doesn't show even that. The cluster's runs above differ among themselves by more.
For that the product had two CSV parsers, since settlement files need the library anyway, and one of them was ours to keep right. So it lost. The cluster wasn't measured again without it.

## What went wrong

- The old fuzz test failed at once on a quoted carriage return. FastCSV 4.1.0 runs such a row into the next, which had been [a reason to write a parser](bugs/quoted-carriage-return-stops-the-feed.md). Release 4.4.1 of the library reads it rightly.
- Two tests' feeds answered only `after=0`. To the new reader that looks like forged rows, which is right.
- `check-gateway` looks at the feed's last 50 operations while its other checks add more. Once reads took longer, it lost that race, so it now looks first.
