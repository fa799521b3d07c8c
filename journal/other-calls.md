# The calls other than a checkout

**Problem.** Status, balances, statements, a checkout's entries and the journal share lanes with payments. Which of them
is slow, or makes payments slow?

Old is 208facb, and new is that with the changes below. Three nodes, the gateway and the client shared six cores of a
busy machine. The store had 0.6 to 0.8 million checkouts. Old and new ran in turn, three times each, and ranges cover
those runs. Times are in ms, from `blackbox/time-calls.mjs` over HTTP/1.1.

| Call | Old, median | New, median |
| --- | --- | --- |
| Status, balances, trial balance, list of payouts | 0.3 to 0.5 | 0.2 to 0.5 |
| Checkout, refund or payout, until final | The gateway's time | The same |
| Entries of an old checkout | 0.9 to 1.0 | 0.6 to 0.7 |
| Entries, 50 legs | 1.7 to 2.0 | 0.7 to 0.9 |
| Statement, 100 entries | 0.8 to 0.9 | 0.5 to 0.7 |
| Journal, 10,000 entries | 18 to 19 | 17 to 18 |
| Platform balance beside an export | 14 to 15, p99 26 to 31 | 0.9 to 1.4, p99 6 to 10 |

## A journal page held its lane

A page of 10,000 entries was one task, and most of it is writing JSON.

| Option | Result |
| --- | --- |
| Read and write in steps of 500 (7190daf), or write one step while the next is read (d298401) | Each step costs a round of the shard, which slows an export under load. Their figures weren't kept |
| Read at once, write 250 entries a turn (7181a2e) | The balance call's gain above. But of 600 pages asked for at once, 144 were served, against the old 591 (one run each). Written side by side, they end together and pass the limit on unsent answers |
| **The same, with at most 16 paused pages on a node** (47bb181) | 446 to 600 served in four runs, against 368 to 591. Pages beyond the 16 hold their lane as before |

A page whose client has gone is still finished and then dropped. An error in a later turn gives a 500, since nothing is
sent before the end.

With 1,500 checkouts a second of `peer.json` beside one client that reads the largest page without a pause:

| | Old | New |
| --- | --- | --- |
| Overhead of a checkout, median | 24, 37, 22 | 13, 14, 7.7 |
| Overhead, p99 | 87, 188, 84 | 105, 85, 45 |
| Submit, p99 | 36, 61, 31 | 33, 29, 14 |
| Pages exported in 30 s | 1,445, 1,110, 1,376 | 1,024, 691, 1,258 |

So the export pays for it, with 9 to 38% fewer pages under load. The p99 is noisy, and was worse in the first pair.

## A checkout's entries read too much

For each leg, the search counted up to the exact time and then read both sides in full. A third of the call's CPU went
to reading entries, one system call each. Now it starts at the next marker, walks back and stops at the sale (8d25e3f).

| For checkouts from the middle of the journal | Old | New |
| --- | --- | --- |
| Reads a call, on all nodes | 441 to 446 | 93 to 95 |
| Median, on nodes that had just started | 1.5, 1.5, 1.0 | 1.1, 1.6, 0.9 |
| Median of 30 calls, with the history dropped from the page cache | 9.6, 8.4, 7.7 | 5.3, 6.6, 4.2 |

A statement without dates also skips its searches, and takes its closing balance from the account (93f29ae). That is the
sum of its entries, since one method appends an entry and posts it, and markers are copies of the same totals.

## Wrong guesses, and what is left

- Writing in turns looked free of risk. Only the burst showed otherwise.
- A fifth of the reads didn't give a fifth of the time. From the page cache, the rounds of the shards take most of it.
- The rest of a page's cost is spread over Jackson's writer, with no one place to fix.
- A statement of 1,000 entries still makes 1,000 reads in one task: about 4 ms a call from the page cache, and more from
  a [cold disk](seller-index.md#not-done).
