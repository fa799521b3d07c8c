# What a deferred leg stores

## The problem

A real order took 2,772 bytes on each replica, where the manual said 600. We added `workloads/sale-real.json`, and counted one node's history by kind of record.
A deferred leg had three entries, three trail links and two records of its funds. [Its event](release-events.md) had added two more records. Nearly all repeated the checkout's UUID, some in both key and value, and seven had keys.

The keys cost more than the bytes. At 3,000 checkouts a second on three cores, the ledger's apply with its look-ups took 217 µs of a checkout's 793, and the releases' events 67 more.
A shard also released at most 6,400 legs a second, so three shards fell behind at 9,000 such checkouts.

## Options

Only the last row of each group was built. The other sizes are estimates, for a UUID and a seller's id of seven characters.

| For | Option | Why it lost or won |
| --- | --- | --- |
| The funds | Compress the history's blocks | Positions are entries' ids, and every key and look-up would stay |
| | The deferral's entry has the key, and each entry stands alone | About 190 bytes a leg, which misses the half |
| | No key for a timed release, since its time implies it | A read of the funds would have to search a busy seller's entries |
| | **The sale and the release have the keys, and stand for the funds** | 148 bytes. The deferral is 10 of them, and takes the rest from its sale |
| The keys | One for both | Each release would read the sale twice: by its deadline, and by its key |
| | **One each** | The release's look-up usually misses, and reads nothing |
| A seller's list | A keyed link for each leg, as before | A look-up and a read for each sale |
| | Walk all the seller's entries | Slow for a seller with few deferred legs among many |
| | **Each sale points to the one before, from a word in the seller's row** | 3 bytes. A row is for one currency, so a cursor has a position for each |
| Untold releases | A keyed record for each, as before | 85 bytes and a key |
| | **They are a stretch of the history, which the leader scans** | No record |

Anything unusual, such as a refund before the release, still writes the funds whole. The rule in `PendingFunds` didn't change: `FundsRecords` decides how its results are stored.
A UUID takes 16 bytes in an entry, and 19 in a key, since keys are text. Only its usual spelling in lower case is packed, because any other is another id.
The hash chain covers the keys too, since some ids are now only there.

Two other costs went with this. Recording an event read and decoded the whole checkout, only to learn that it was final. And the deadline index decoded a page of 1,024 times whenever it took a few.

## Figures

Bytes of one node's history files for each checkout, without the index. Each is one audited run.

| Order | 0.4.0 | With the events, before this | Now |
| --- | --- | --- | --- |
| `sale-real.json` | 2,007, with 12.1 keys | 2,419, with 16.0 | 960, with 7.4 |
| The same with four legs, all deferred, 2,000 sellers and no declines | 3,003, with 21.1 keys | Not run | 1,235, with 13.1 |

Only the last of these runs was long enough to store its search index, which is 32 of its bytes. The run that gave 960 lacks the records of about one release in twenty, which would add 12. Of those 960, the checkout's own record is 409.

| µs a checkout, three replicas, at 3,000 a second | Before | After |
| --- | --- | --- |
| The ledger's apply, with its look-ups and reads | 217 | 75 |
| Carrying and recording the releases' events | 67 | 16 |
| The time that the CPUs waited for the host, in the whole run | 8.7 s | 1.0 s |

That is one run each, on a shared machine, and it overstates this change. The second had a quieter host, and a new index too. We didn't measure the two apart.

## Not done

The ledger still decodes each entry into objects, and encodes it again. In the later profile, decoding and encoding are about 12 of the 75 µs, reads of the history 8, the index's hashing 7, and finding sellers' rows 6. The rest is spread thinly.
