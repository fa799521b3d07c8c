# long-operation-id-strands-payout

**Found by** a model-run test, after a report about another payment system.

**How it showed.** A provider's ids of payouts grew to 36 characters. The money moved, but the payout stayed pending, and the log blamed the gateway's address.

**Cause.** Answers, callbacks and the feed took ids of at most 32 characters, though real providers reserve 255. A longer one made the whole answer unreadable, and the reason was dropped.

**Fix.** An id may have 255 characters everywhere. For a longer one, the log, `stuck list`, `stuck settle`, `check-gateway` and the break of its row each say that it is too long. Such a call stays open, since it has moved money.

**Cost.** None for short ids, since they are stored at their own length.

**Why a longer one stays open.** Every stored text needs some limit, and any limit has a longer id. The id comes only once the money has moved, so nothing can be refused. `failed` would be false. `paid` with a shortened id would name an operation that
can't be read again, refunded or matched with its late failure.

**What failed in 0.8: a digest.** A trial build stored a longer id as its first 100 characters and its SHA-256, in answers, callbacks and rows alike. One simulated run each, with ids of 256 characters:

| Case | As it is | With the digest |
| --- | --- | --- |
| A payout that succeeds at once | Stays pending, with its cause named | Is paid and reconciled |
| A payout that is pending first | The same | Stays pending, until we also let the poll search by reference. It is then paid |
| A sale | Stays pending | Stays `authorized`, since its capture must name the whole id |

So it mends payouts, but no sale. And the product reads an operation by its id in other places too, and takes a 404 for the gateway's word that there is none. By our reading, a late failure whose row has no reference would then never be booked, while its payout reads `paid`.
That trades a delay which names its cause for wrong books, at an adapter that `check-gateway` already fails. The build was not kept.

The trial also showed a gap that is there with or without it. If such a payout is lost because all disks go back to snapshots, the comparison with the feed misses it, and the seller can be paid again. That takes two faults outside the model at once.

**Test.** `LongIdsTest`, whose `aPayoutWithALongerOneEndsInTime` is expected to fail, and the suites `long-ids-*`, which run payments, reconciliation and restores with ids of 255 characters.
