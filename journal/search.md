# Finding an order

Support needs a checkout by its shopper, or by an id from the gateway's dashboard, in under 50 ms with 20 million stored. A
four-leg checkout has six such terms. The index may lag, and may cost the main job 5% of its CPU.

## Options

Only the last was built. The others were ruled out by estimate.

| Option | Why not |
| --- | --- |
| A RocksDB put for each term | 18 puts a checkout on three replicas, and their compaction |
| Ask the gateway for an operation's reference | It does nothing for shoppers, and fails in the outages in which support is busiest |
| A Bloom filter for each stretch | A hit names only the stretch, so stretches must be small, and a search probes thousands |
| Sorted runs in local files | Each replica pays for them, and they need their own checksums, repair and rebuild |
| **Sorted runs in the history, built by the leader** | Chosen |

A posting is 28 bits of hash and a 24-bit offset in a stretch of 16 MB, about five bytes as a difference from the last. The
leader reads the history behind the commits and proposes a full stretch in pieces, so followers only append bytes. Backups,
rebuilds and repair carry the runs as they do any record. The history of 0.2, and what a child shard copies, is indexed by the same scan.
The stretch that is still filling is searched in memory, so the index hardly lags. That let the list of a checkout's refunds use it too,
for refunds of 0.2 as well, which a chain of records could not have covered.

[The figures of 0.3.0](figures-0.3.0.md#search) have its times. Runs are never merged, since an append-only history would pay the
space again. So a search is linear in a shard's size, and with nothing cached it misses the 50 ms. An answer first read up to 256
runs; the cold figures showed how long that can hold a reactor, and it now reads 64.

## Amounts in the checkout

Each leg's balance was on record already, but showing it would have cost every status read a look-up for each leg. A checkout
now holds a copy, and a final one is appended again when that changes. One from 0.2 is completed as it is read, and stored
again at its next change. At first its version rose only once, so two sets of amounts could share one.

That broke an unstated rule, that a checkout has one final record. Reconciliation looked the latest up, found no movements,
and called a duplicate row missing. The simulation found it. Two checks also took a completed checkout to be immutable.

An event `checkout.updated` was tried and removed. It doubled what `refund.*` and `chargeback.*` say, for every webhook that takes all types.

## A full refund

It is one ordinary refund for each leg, made in one command, so the saga, its keys, reconciliation and restores are unchanged. It has a
path of its own because a refund without an amount gets 422 today, and a client's bug must not become a refund of everything.
Metadata at first wasn't checked for card numbers, since one timestamp or order number in ten has a valid check digit. Now a number there must also
begin as a card's does, which Unix times and dates don't.
