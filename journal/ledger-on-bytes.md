# Entries on bytes

**Problem.** The ledger's apply and the outbox took 20 of a checkout's 216 µs. Each entry was decoded into strings four times, once to admit it and once on each replica, and each replica encoded it again.
Its seller was hashed twice, a character at a time, and the look-up of its accounts could miss the cache six times. With pending funds, each release also read the history's file on every replica.

**Choice.** `Entry` is a view of its binary form, for every kind of entry. It is encoded once, when it is made, and the outbox and the journal copy those bytes. Its seller and currency lie side by side there, and those bytes
are the name under which `AccountNames` finds the row. No stored or sent form changed.

## Figures

`tpay bench --stages` on three nodes of one core, one audited run each, on a machine that other work kept busy. `sale.json` ran at 10,000 a second and `sale-real.json` at 6,000. The nodes' CPUs waited under 0.2 s for the host in each run.
Figures are µs a checkout over all three nodes, each with what it calls.

| | Before (cba98e11) | Entries on bytes (64434a06) | With the cache and the checkout as a view (fa3f1417) | Rehearsed nodes (fb75c74f) |
| --- | --- | --- | --- | --- |
| `sale.json`: `Ledger.apply` | 16.3 | 12.4 | | 13.1 |
| of which writing the record | 2.7 | 0.5 | | 0.7 |
| finding the accounts, with the prefetch | 4.8 | 3.0 | | 3.7 |
| reading the command | 2.3 | 1.7 | | 2.0 |
| The stages of the ledger's apply and the outbox | 20.2 | 15.4 | 15.5 | 14.9 |
| Matching and search, on a node that doesn't read the feed | 5.9 | 6.5 | 4.6 | 3.8 |
| HTTP, which this work didn't aim at | 14.0 | 13.6 | 12.9 | 12.5 |
| `sale-real.json`: the ledger's apply and the outbox | 48.7 | 43.7 | 44.9 | |
| `History.read` for releases | 8.1 | | 3.6 | |

So the view saves about 5 µs on either workload, which is 2% of the plain sale, and the cache 4.5 more on real orders. No ramp was run for these changes alone.

## Releases

A read-ahead of 8 KB was meant to serve releases, and hardly did. Funds fall due in the order in which their orders arrived, but lie in the order in which those completed, one to four seconds later. So the reads are scattered over a few megabytes.

| Option | Result |
| --- | --- |
| Sort each command's positions | Not built. A tenth of a second's releases would still lie kilobytes apart |
| Keep the funds in the index of times | Not built. It would undo [the short records](short-records.md) |
| **Cache blocks of 16 KB, from their second read** | Chosen (`HistoryCache`). It takes at most 4 MiB for a history, which a checkpoint frees if nobody has read them |

## Wrong guesses, and what is left

- We expected to halve the apply, and cut a quarter. What remains is flat: the seals' SHA-256 takes 0.8 µs, checksums 0.5, and the accounts' misses about 3.
- A deferral and a release each make an `Entry` that is never stored whole, and that is now encoded for nothing. It costs real orders 3 µs, and is why they gain no more than plain ones. `Funds` still holds strings.
- `HashRange` can't get faster, since each character's step needs the last and placement rests on the result. So the accounts' table no longer uses it, and takes the index's hash, which reads eight bytes a step (`ByteHash`).
- A deferred leg makes four look-ups on each replica that are meant to miss. They take 8 µs a checkout on real orders, half of it in cache misses that a batch could overlap. The index of times takes 3.5, mostly to sort its pages. Neither was tried.
