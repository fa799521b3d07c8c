# Old checkouts leave the disks, and their keys stay

This is the eviction of 0.5 and 0.6, with a drill that is gone. [The disk as a cache](segments-as-a-cache.md) replaced it, and kept its way of waiting for a fetch.

## The problem

History never left the local disks, although [the archive](archive-gate.md) already had a copy. Every move and rebuild copied all of it, and every index was built from all of it.
About fifty places on a checkout shard read the history synchronously, most of them inside `apply`, on every replica. None of them may wait for a store.

## What leaves

| Option | Verdict |
| --- | --- |
| Whole segments, with their keys in further objects | Not built. Every reader can then fail, also those of breaks, late facts and deadlines, and building an index needs the store. A search would make two fetches for each 16 MB of history |
| Whole segments, and a move copies the index's runs | Not built. Runs merge during a copy, a restore changes their seed, and the readers are the same |
| **Only the values of a few kinds of record. An outline keeps each record's length, kind and key, and the other records whole** | Built |

A record's value is fetched only when it is asked for. So checks that a key exists, or is of some kind, or is the latest, needed no change, and even a new id whose hash collides reads nothing from the store.

The price is the saving. The aim was a fifth of the disk with 90% evicted. [The runs](#what-it-saves-and-costs) gave 2.9 and 2.5 times less with 82% and 79% evicted, which works out at about 3.5 and 3 times at 90%.
Outlines took 13 to 14% of the evicted history, and the index 7 to 12%. **With 90% evicted, a later run gave 3.5 times, so the aim is missed.**
That was `RAMP_S=15 WARM_S=110 HOLD_S=128 CORES=2 scripts/drill.sh tiering 8000` at b56713ee, with a folder. A node's checkout shards went from 236 to 68 MB, and a rebuilt node's from 240 to 72. Its 10,000 refunds of old orders read nothing evicted in `apply`.

| What stays, counted in 70 MB of `sale.json`'s history | Share of that history | Could it leave? |
| --- | --- | --- |
| The search index | 8.7% | Every search would then fetch a page for each 16 MB of history |
| The index of ids | 7.2% | New ids would need the store |
| The outlines' keys, compressed | 5.2% | Rebuilds would need the store |
| Refunds, their checkouts' new records, declines and the audit log | 2.5% | More commands would have to enclose them |

By these shares, evicting both the first and the last would give 4.9 times. So nothing was changed.

**In that run, 1,018,755 new ids came with 38 fetches, where the aim is none.** All fell in the sale's first 27 s, just after a rebuild had moved the leaders. The 800,000 ids after that came with none.
A new leader reads up to 16 MB again for its search index, and only 7 MB of each shard were local. That is the likely cause, but it wasn't traced.
An earlier run, on cores so overloaded that its first sale failed the audit and nodes kept giving up their leaders, made 9,979 fetches beside 1.06 million new ids. Neither was traced.
That sale also failed `in_time` and `clearing`, and its findings weren't kept. Two repeats on overloaded cores didn't fail `clearing`. A third, at 338e1162 with all nodes on one core and frozen for 62 s at the sale's end, failed both.
Its one `clearing` was an entry of a checkout that was overdue and still open. The audit doesn't wait for those, and reads the gateway's record before the journal. Asked afterwards, the gateway had that operation as succeeded, with the entry's amount.
So an audit that fails `in_time` can fail `clearing` though the books are right.

Ledger shards evict nothing. A statement walks a seller's entries backwards, one read each, `verify` reads each replica's own copy, and accounts live in that history. Each would need a design of its own.

## Keeping `apply` away from the store

| Option | Verdict |
| --- | --- |
| Each replica fetches before it applies | Not built. New ids behind that command wait for the store |
| A horizon in the log, and a command that brings records back before they are used | Not built. It adds state to every image, and a checkpoint can fall between the two commands |
| **The leader encloses every finished checkout that a command may read, evicted or not** | Built. No replica needs to know what another has evicted. A refund or a repeat takes one record more in the log, and a new id nothing |

If a command does read a value that is gone, its replica takes that for damage. A peer sends the records, from the store if need be, and the log is replayed. So a missed case costs time and never an answer. Every simulation suite fails on it, and `UnenclosedCommandTest` covers the way out.

**A wrong guess: that an open refund's checkout always has a newer, local record.** It doesn't if the refund began before the checkout ended. One of the first 12 seeds of `tiered-reconcile` found that, and such checkouts now stay.
A child that is still copying doesn't know its parent's open refunds, so it evicts nothing. [A recovery's own commands](bugs/recovery-meets-evicted-checkout.md) were missed at first.

## Requests that wait

A query or a screen that meets an evicted value is run again when that arrives. A leader's other work catches it, and tries at its next tick. The `tiered-` suites run ten other suites with nothing kept local, to find the places that don't.

**Another wrong guess: that a request may wait 1.5 s.** After 0.8 s the router takes the shard for silent, and holds back all calls to it, new checkouts too. The story of a dead store showed it as a 504 where a 503 was due. A request now waits 0.5 s, and its fetch goes on.

Ranged reads have threads and connections of their own, so that they can't hold up the log's uploads. An object's table of blocks is at its start, which makes a fetch two calls. Keeping those offsets in the outline would save one, but they change when an archive moves.

## Why it is off by default

It leaves the history only in the store, and `up` keeps its archive in a folder that people delete. The window is in bytes, since disks are, and since positions need no clock.

Each replica reads a segment back before it evicts it. That fetches the history once for each replica, but it needs no word from the leader, covers a trailing archive, a replaced one and a predecessor's alike, and tries the very path that later reads take.

## Limits

- A split and a restore read all evicted history, and a child needs room for its half until it has taken over. A child that shared its parent's segments would avoid the first, and outlines in the store the second.
- What stays in an outline is decided once. Holds that were open then stay for good.
- Without a second store, [both copies](bugs/evicted-history-has-one-copy.md) are in one.

## Other suites, with a tiny cache

A patched build ran 59 suites, two seeds each, with nothing kept local and a cache of 32 pages. The limits that depend on the cache's size were cut to match.
With eight pages and the usual limits, event pages never ended, as expected. 56 suites passed. `inherited-outbox` starts at a level that has no archive.

`colliding-ids` found [a hold that was evicted too early](bugs/colliding-key-evicts-an-open-hold.md), and `split-holds` [a split that never ended](bugs/split-outgrows-the-evicted-cache.md).
With those fixed, each passes 12 seeds. That build left out the comparison of the replicas' histories, which itself needs a whole history in the cache.

## What it saves and costs

```sh
RAMP_S=15 WARM_S=55 CORES=2 BUCKET=URL scripts/drill.sh tiering 8000
```

The drill plays a sale with a waiting archive, and then evicts. These are single runs, in which three nodes, the gateway and the load generator shared 8 cores. The bucket was SeaweedFS on loopback, so a distant one adds two round trips to each fetch.

| | All local | Evicted |
| --- | --- | --- |
| A node's checkout shards after `sale.json`, with 82% evicted | 113 MB | 39 MB |
| The same on a rebuilt node, after the refunds below | 116 MB | 43 MB |
| After `sale-real.json` (`WORKLOAD`, `WARM_S=50`, rate 4000), with 79% evicted | 101 MB | 40 MB |
| Reading an old checkout, 30 a second, p50 / p99 | 2 / 8 ms | 9 / 56 ms |
| Saving its refund, 400 a second, p50 / p99. Most found their checkout fetched with a neighbour | 33 / 61 ms | 35 / 79 ms |

Outlines and indexes took about a fifth of what the evicted history had taken, so they are what a long history comes down to.
