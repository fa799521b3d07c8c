# replica-without-segments-reads-current

**Found by** a model-run test of 0.7.0 on real processes, as a lead. **Fixed.**

**How it showed.** A stopped node lost all of a shard's sealed segments. It came back, read `current` and led. It then stopped at each read of an old record, 13 times in all, and the shard lost its leader again and again.

**Cause.** Nothing looked for the hole that a lost segment leaves. A repair fetched 512 KiB, forgot the damage, and waited for something to find the rest. A read inside the hole also searched back for its start, byte by byte, on the reactor.

**Fix.** A replica tries its first unsealed record as it loads. After each repair it tries the next record, so it knows of the damage until all is mended, and it is `short` for that long. It fetches at the pace of a move, and seals as it goes.
A read searches back 320 KiB at most. The replica then asks a peer for that very position, while its worker searches on in steps, since a client's cursor may lie inside a record.

| From the node's start, after the same 150 MB of orders | 0.7.0 | Now |
| --- | --- | --- |
| Until the last record was back | 66 s | 5.3 s, with the JVM's start |
| The replica's state meanwhile | `current`, and often the leader | `loading`, then `short` |

Each is one run, with three nodes on three cores. The second lost 28 segments.

**Cost.** Two small reads as a replica loads. A leader that finds damage may hand its shard over, and a move waits for the repair.

**Tests.** Two in `SegmentsTest`, and a story of `mended-files`, which finds the planted bug `damaged-passes-for-current`.

## Two leads that are no bugs

**Two `short` replicas and a store that is down.** The third replica's disk may then be the only copy within reach. But that takes two lost disks and an outage, and a third loss loses nothing that the archive has.
No segment is evicted before two stores have given it back, no move ends, and a new node isn't ready while it is `short`. This was only reasoned.

**`pending-funds` gets 503 while both stores are down.** The list is a chain through a seller's deferred sales, and the released ones between two pending ones may be evicted. The refusal names the store, and the suite `old-books` demands it.
Balances, releases and payouts go on. Keeping the chain would keep a link of every sale on the disk for good.
