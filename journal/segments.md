# History in sealed segments

## The problem

A checkout of `sale-real.json` took 1,018 bytes of history and 134 of index on every copy, for ever. Moves, rebuilds and backups all
copied it record by record, and a new replica then built its index from all of it.

## The form

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Where does a segment end? | At the first record that reaches a multiple of 4 MiB, as the archive's do | An entry in the log would need a leader, and says nothing that the positions don't. The log has already decided every position |
| What makes two segments the same? | Their bounds and a SHA-256 of the uncompressed records | Compressed bytes may change with the version of zstd |
| What ties a file to its cluster? | Its name | A salt inside would have to be rewritten by every backup and restore |
| Where is the unsealed end? | In the same sparse file as before, with holes punched | A file for each stretch would need a conversion of its own. This way an old history is only a long unsealed end |
| How is damage mended? | A peer's records are written into the hole, reads fall back to them, and the segment is sealed again | Copying a peer's file fails when all three are damaged in different blocks. It would also be a second protocol |
| What if the table is damaged? | Each block names its own records, and is found by its checksum | A second table can share a sector with the first |

Records lose their own checksums in a block, and get them back when it is expanded. Each block is expanded and compared before it is saved.

## Blocks

These are shares of the uncompressed history, for 120,000 records of each kind of shard from `sale-real.json` at 0.6.0. The load tool's UUIDs were made
random first, since they all share eight bytes. It is one run of zstd from Python, on a busy machine.

| Block, level | Checkout shard | Ledger shard | To compress, ns a byte | To expand a block, µs |
| --- | --- | --- | --- | --- |
| 4 KiB, 3 | 0.599 | 0.551 | 9 | 14 |
| 8 KiB, 1 | 0.589 | 0.544 | 5 to 6 | 20 |
| **8 KiB, 3** | 0.576 | 0.535 | 6 to 7 | 17 to 22 |
| 8 KiB, 6 | 0.569 | 0.528 | 18 to 21 | 18 to 22 |
| 8 KiB, 1, with the first 16 KiB as a dictionary | 0.570 | 0.536 | 8 | 19 to 22 |
| 16 KiB, 1 | 0.574 | 0.534 | 4 | 30 |
| 32 KiB, 3 | 0.566 | 0.526 | 4 to 5 | 43 to 54 |

A wrong guess was that larger blocks or a dictionary would matter. Most of what is left is random ids, so they gain 2%. A statement
reads one block for each entry on the loop, so the block is as small as it can be without a loss.
