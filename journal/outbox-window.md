# More than one outbox batch in flight

A batch waited for the last one's answer, about half a round for each of a checkout's ledger shards. This was reasoned and
not timed alone. **The first version lost entries**, and the simulation said so in 12 seeds: the ledger took a batch that had
overtaken another for the sign of an accepted loss of data, and skipped the gap. A batch now says how far its source knows
the outbox to be posted.

[The window was widened](overlapped-commits.md#what-each-change-gained) when rounds began to overlap.
