# Memory in bytes

In 0.7.0, [large open orders killed every node](bugs/large-open-orders-exhaust-the-heap.md). Two things were wrong: admission didn't know what an order costs, and a shard needed several times its own size to be saved. With 16,000 orders of 36 KB, which is 580 MB, the heaps held 1,391 to 1,865 MB after a collection.

## What to count

| Option | Verdict |
| --- | --- |
| Refuse when the heap is full after a collection | Not built. G1 updates that figure only when it marks: nodes with 230 MB of open orders showed 1 MB for minutes. No seed could repeat it, and it says nothing of what accepted orders will need |
| Count the bytes that a shard has now | Not built. A checkout doubles when its captures succeed, since its entries repeat its sellers and funding. With the ledger down, all do so at once, and accepted work can't be refused |
| Hold captures back while the outbox is full | Not built. Checkouts would time out in our own queue |
| **Count the most that each saga will take** | Chosen. The order fixes it, so each replica derives the sum, and nothing is stored |

A checkout counts for 600 bytes, twice its order, and about 250 bytes a leg. That is 2 KB for four legs and 90 KB for the largest. In the simulation, with every checkout waiting for the ledger, the objects came to about what was counted. Calls aren't in the sum, since a node caps those by number, and each has a bounded size.

Commands that are admitted but not committed count too. A capture is a few bytes in the log and brings a whole parked order into memory, so one round of them overshot the share, and shut cancels out.

Checkouts get 25% of the heap, refunds 8% and payouts 13%. They are counted apart, since payouts may be pending for days. Captures, returning shoppers and cancels may go on to 29, 31 and 33%. Several gateways [each have a part of these](memory-for-each-gateway.md).

No room is kept for a checkout that waits at 3-D Secure. At the sale's rate, those who walk away would alone fill the share. So without room the news of a return is dropped, and the next read finds it. If the gateway states no time for a pass, a shopper who waits beyond their deadline that way is timed out.

## Whose heap

| Option | Verdict |
| --- | --- |
| A node says when it is short, as with disks | Not built. It is late by the gossip's period, and a node that is down says nothing, though it must load the shard later |
| The heap in the directory's record of a member | Not built. It changes the placement's format, and the directory may be down |
| **Each node tells its peers what one replica may count on** | Chosen. The last word stands while it is silent |

A node divides its heap by the replicas that it would have after a loss: half as many again, or its part of a zone mate's if that is more. With three nodes that changes nothing, since each has every shard. Below the level of 0.8, a leader knows only its own heap.

## Images

`PackedMap` and the outbox now keep their bytes in blocks of at most about 128 KB that never change, and an image is a list of those blocks. The bytes on disk are the same as before. These are a microbenchmark's figures, from three alternating runs on two cores:

| | One array | Blocks |
| --- | --- | --- |
| An image of 100,000 records of 250 bytes | 7.2 to 10.9 ms | 0.9 ms |
| An image of 2,000 records of 36 KB | 10 to 17 ms | 0.3 ms |
| Two puts, two gets and a removal, among 6,000 records | 0.5 to 0.8 µs | 1.1 to 1.4 µs |

The guess was that rewriting half-dead blocks caused the last row's loss. Allowing 8 MB of dead records in place of 2 MB changed nothing, so it is the second copy at sealing, and the fresh memory.

The first run with the caps held 427 MB for 230 MB of orders. A histogram showed 734,000 funding shares: the first 256 checkouts of a shard stay unpacked, and an order cached its decoded legs. Every checkout that waits for the ledger is unpacked too, so the count would have been wrong by half. Legs are now decoded on demand.

Loading took a starting reactor over 100 ms for 38 MB. A decoder that reads across pieces would have touched every hot path, and adopting the file's array would have kept all of it until its last record died. So a large image is still read whole, and is loaded on the background thread.

## What was run

Three two-core nodes with default heaps, at the cap, with captures pending for 30 s:

| Load | Faults | Result |
| --- | --- | --- |
| 6,438 of the largest orders, with a synchronous archive | A restart, a wiped disk, a backup, and a crash of all | Ready after 13, 25 and 10 s. All of 300 sampled ended within 35 s of the load. `verify` and `reconcile` passed |
| The same on one checkout shard, whose image is 230 MB | A restart, a backup, a split, and a crash of all | Ready after 28 and 10 s, with no full collection. All sampled ended within 31 s. Both checks passed |
| 185,000 orders of four legs, with 659,000 calls. The cap on calls came first | A restart, and a crash of all | A node held 204 MB. All sampled ended within 58 s. Both checks passed |
| A folder of 0.7.0 with 16,798 of the largest orders | An upgrade, and a wiped disk | Ready after 7 s each. A node held 709 MB, and refused new orders |

## What still copies a shard

- Loading, for one shard of a reactor at a time, and a follower's copy from a peer.
- A base for the archive, since the store takes an object as one array.
- A split, which hands half of the open sagas over in one command.
- An image encodes the sagas that aren't packed: refunds, payouts and checkouts that wait for the ledger. It shares their large orders.

The shares leave nearly half of the heap for these and the rest.
