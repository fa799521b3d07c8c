# entries-omit-a-posted-sale

**Found by** a model-run test with no fault, on nodes 60 ms apart.

**How it showed.** A seller's balance showed a sale, and the checkout's `/entries` then lacked it and its deferral, in 12
of 40 orders. A reader that followed `next` could skip an entry for good.

**Causes.** There were three.

- Sales have no index, and the search for one that doesn't exist reads all of a seller's entries. So only ended legs were
  sought, and a leg ends one trip and one commit after the ledger has posted it.
- The cursor was one time for all ledger shards. A shard whose clock or commit is behind posts entries dated before it.
- A list takes several reads of a shard, so it could have a release but not the refund that was posted just before.

**Fix.** The list first takes a `LedgerMark` of each shard: the end of its history, and how far it has posted each outbox.
It then asks the checkout's shard for the numbers of the sales that are still in the outbox. That says exactly which sales
exist. Entries past a mark are left to the next call, and the cursor has a position for each shard. Until every node runs
0.7, a checkout with such a sale gets 503.

| Option | Why not |
| --- | --- |
| Search back to the checkout's start | The two shards' clocks may differ by any amount, so the answer would depend on them. A hold of a week would also read a week of a busy seller's entries |
| Wait until the leg has ended | It fails for as long as the outbox is behind, which is when support looks |
| An index key for each sale | It would cost every checkout, for a rare read |

**Cost.** One more read of each ledger shard, and for an open checkout one of its own shard.

**Test.** `CheckoutEntriesTest`, and the simulation's `legs` suite, with the planted bug `posted-sale-unlisted`.
