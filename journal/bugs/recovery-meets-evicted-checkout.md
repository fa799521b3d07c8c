# A recovery stopped a shard on an evicted checkout

**Fixed, and never released.** It needed a trailing archive, `keep-local`, and a lost refund of an old checkout that had failed late.

After the restore, the leader saved that failure with a command of its own, which [enclosed](../tiering.md) nothing. Applying it read the evicted checkout, so all replicas stopped until a repair had fetched it from the store. No answer was wrong.

Clients' commands and reconciliation's enclosed their checkouts, but no suite had a recovery with evicted history: a backup restores everything to the disks, and a waiting archive needs no recovery.
We went through each command that a leader proposes by itself. One more could read a finished checkout: the booking, at the resume, of a refund that nobody had sent again. Both now enclose it, and wait for its fetch. The second was found by reading, and has no test of its own.

**The suspect that led here was innocent, by accident.** A split's child doesn't know its parent's open refunds while it fills, so it might evict a checkout that a decline would then read. The story of that passed with no fix.
Every new child is marked for the mending of old bookings, which it does after it has filled, and nothing is evicted before that. With that mark ignored, the shard did stop. The rule now names a filling child itself.

The stories are `refundsAreLostWithATrailingArchive` and `refundsStayOpenThroughASlowSplit` in `eviction-stories`. The planted bugs are `lost-failure-encloses-nothing` and `filling-child-evicts`.
