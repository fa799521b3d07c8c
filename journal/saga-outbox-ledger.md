# How saga, outbox and ledger fit together

**Problem.** A checkout's state lives with its id, and its money lives with each of its sellers. Those are different
shards. `completed` must mean that every leg is captured and posted, with no two-phase commit.

**Options.** These were reasoned, not built; the storage choice below has figures.

| Option | Why not |
| --- | --- |
| Keep a checkout's entries on the checkout's shard | A seller's balance would be spread over every shard, and a payout couldn't check and reserve in one step |
| Two-phase commit across the four ledger shards | More rounds, and a dead coordinator would hold balances that payouts need |
| Credit each seller as their capture lands | One round less, but a payout could take money that compensation then has to give back |
| **Decide on the checkout's shard, then post through an outbox** | Chosen |

**How it works.** The command that records the last capture also adds the `sale` entries to the outbox, so they commit
together. Each pair of shards numbers its entries. The ledger moves its mark in the same commit as the postings, so a
batch that is sent twice is posted once. The relay keeps nothing that matters. A checkout is five commits in a row:
submit, authorization, last capture, posting, acknowledgement.

The fifth looks like waste, since the leader could say `completed` as soon as the ledger answers. But its successor
would then show `authorized` until it had asked again, and status would move backward.

**Where finished work goes.** The design put finished sagas and the journal in RocksDB, with a snapshot being its files.
Its prototypes measured 12-15 us a checkout a replica for one record, 40-46 us with four index keys, and 122 us or more
with a key for each posting. We append them to one plain file for each shard instead, and keep only id-to-position in
RocksDB. The reason is less the CPU than this: the file is a function of the log, so it is the same on every replica,
byte for byte. That gave four things for nothing:

- A replica that is behind copies only the end that it lacks. With RocksDB's files, which differ between replicas, any
  outage longer than the log would copy the whole shard.
- A position is a journal cursor that is valid on any node.
- The index needs no log, since it can be made again from the file.
- The simulation needs only a map in place of RocksDB.

The one trap is that the index must never be newer than the checkpoint. Otherwise a replay would find a checkout from
its own future and take the original for a duplicate. So keys stay in memory until their checkpoint is durable.

**Entries store no postings.** An entry is a kind and three amounts, and its postings come from the table in `EntryKind`,
whose rows move one amount between two accounts. An unbalanced entry can't be expressed. The price is that a row of that
table can never change.

**Wrong guess.** Rounding a refund's fee and tax down separately looks right, and isn't: refund 1 of a leg of 2 with a fee
of 1 and a tax of 1, and the last refund has to return 2 out of 1. `Split.share` rounds their sum.
