# The disk as a cache of segments: a design

**None of this is built.** [Sealed segments](segments.md) are, and replicas and backups copy them. Disks still grow with the history, a new replica still votes only once it has all of it,
and [eviction](tiering.md) and [splits](splits.md) work as before, on top of segments. All figures here are reasoned.

## Why it isn't a small step

About a hundred places read a history synchronously, most of them inside `apply`. A miss there can only be treated as damage, which reloads the replica. Today's eviction avoids that by keeping every key and most kinds
of record in outlines. At 50 million checkouts the outlines' keys, the search postings and the index alone would take about 4.6 GB, so extending it to the ledger can't meet a budget of 4 GB.

| What `apply` reads that may be old | How to keep it from missing |
| --- | --- |
| A finished checkout, for a repeat, a refund or a late fact | The leader encloses it already. It must also enclose the key's answer, since today every replica checks the key in the record itself |
| A new id that passes the filters | The leader proves it new already, and the others don't look |
| Refunds, payouts, runs and adjustments, by id | Enclose them in the same way |
| A deferred sale and its page, at the release | The leader knows what falls due, so it fetches ahead and encloses. That puts each such sale through the log a second time |
| Parked holds, accounts on disk, breaks, declines, marks and other small keyed records | They are live state. Keep them local |

## The steps, each of which is whole

1. **The archive stores segment files as they are.** It cuts at the same records already. Put the digest into the object's name, and keep reading the old objects. The envelope must not compress them again, and its ranged reads
   then serve a table and a block. A restore copies files, and rebuilds only the index.
2. **Make every read of `apply` declared.** Let a state machine give `pinnedFrom()`, the oldest position that a command may read without enclosing it. Fail the simulation on any earlier read that wasn't enclosed, as it does now for evicted values.
   Raise the pin by appending live records again before their segment passes it. That is a command, so all replicas do it alike. Start with the ledger, whose pin is at first its oldest pending sale.
3. **A segment may be absent.** `SegmentFolder` then lists ids, of which some have no file. The list must be in the checkpoint's folder and in a snapshot, since the names are no longer the manifest. A read of an absent one throws `Evicted`, and
   `FetchedPages` fetches blocks from a peer or a store. Statements, the journal's export, summaries and `verify` must then bear `Evicted` on ledger shards. A statement walks back one entry at a time, so it needs to end its page at a miss.
4. **One budget for a node.** Delete the least lately read file before the pin, once both stores have been read back. `Evictor` has that check. Turn the outlines of earlier releases into absent segments by sealing the store's records, and then delete `Outline`,
   `Outlines`, `EvictedRecords` and most of `ColdTier`. Their digests aren't known until then.
5. **Heal lazily.** `Import` takes the list, the index and everything from the pin on, and the replica votes. It then fetches what two stores don't hold. It needs a state of its own until then, and `Disposal` must not count it as a copy.
   This needs steps 2 and 3, but no store.
6. **Keys in segments.** The index takes about 21 bytes a checkout now that pending funds have no keys, so it can stay local for long. Beyond that, old runs can go to the store as they are, with only their filters kept. A page that can't be had then means 503.
   With step 4 the index can no longer be rebuilt from the disk, so a damaged one must be copied from a peer, as a new replica's is.
7. **Splits share segments.** The child starts with the parent's list and index up to the cut, at the same positions, and skips what it doesn't own, as the parent does today. The index's hash must then be seeded by the first ancestor.
   Events and the search must start at the cut. This only pays after step 5, because a child moves at once and would otherwise carry the whole of its parent's history.

## Rejected

| Idea | Because |
| --- | --- |
| A replica blocks in `apply` until a segment arrives | New checkouts behind that command would wait for the store, and the simulation can't block |
| A new replica votes without applying until it has everything | Its log would grow for as long as the copy takes |
| The leader tells followers which segments each entry read | It would heal lazily with no change to the money rules, but the leader itself could never evict |
