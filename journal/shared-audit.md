# Sharing the audit between the parts of a run

## The problem

A run is split by checkout, and the journal by seller. So each of N parts read the whole journal and the whole record of
every gateway, and the cluster served its journal N times. With one slow node, an audit hadn't finished after eight minutes.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Give each part its own sellers | It changes the workload: no seller is hot for the whole cluster any more |
| Let `/v1/journal` filter by part | A feature of the product for a test tool's sake, and the ledger still scans N times |
| Exchange only a hash of the entries that each part expects | It loses the checks of `posted_at`, and a mismatch names no entry |
| **Read a share, and pass each record to the part that caused it** | Chosen. Every record is read once, and every check is kept |

Parts know the gateways' addresses and not each other's, so the simulated gateway holds their mailboxes. A full mailbox
makes its senders wait. Nothing is sent twice, so a lost message fails the audit and can't make it pass.

## Why it is as strict

| Check | Where it is made |
| --- | --- |
| An entry balances; no overdraft | Where it is read, since one reader has all of a seller's entries in order |
| An entry or operation is the one called for, once, and in time | At the part that caused it, by the same code as before |
| Entry ids are unique | Their hashes go to one part each, so repeats in two shares meet |
| Accounts equal the journal's sums | Each share's sums go to the part that reads the account. Totals count only if no share grew meanwhile |
| Balance reads | Every part is told the moments of all reads, and answers with its share's sums by `posted_at`. The part that read takes its own entries out of those, and puts them back at the times that it knows. The bounds are the same numbers as before |

The moments of balance reads are the one thing that every part still gets in full: a tenth of a record a checkout in
the sale, beside nine entries and operations. The journal can be shared out only by ledger shard.

`SharedAuditTest` plants eight breaks in a record that three parts audit through a real gateway, such as one id in two
shares, and a balance that holds what other parts posted only later.

## Measured

Four parts, `sale.json` cut to 25 s at a base of 2,000, three nodes with four ledger shards. The 32-core machine was
shared, at a load of 70 to 100, so the runs accepted different numbers of checkouts, and only the counts can be compared.

| | Entries in the journal | Read by each part | Audit |
| --- | --- | --- | --- |
| Each part alone | 152,173 | 152,173 | 11 to 12 s |
| Shared | 112,040 | 26,896 to 29,708 | 30 s |
| Shared, again | 82,919 | 19,862 to 21,935 | 23 s |

At this size the shared audit was slower. Its ten rounds each wait for the slowest part, and its code is cold: one of 22,000 entries
still took 13 s, though a round with nothing to send took 0.09 s. It has not been timed on a quiet machine or on a large
run, where the N-fold reading is the cost.
