# Where a restored cluster finds its history

Five bugs said that one store wasn't enough after a take-over. They shared a missing fact: **which clusters came before this one, and how
much of each shard's history it shares with each.** Three readers each worked that out from `predecessor` marks in the archive, in three
ways. So the spare was useless without the archive, and a copy was looked for under one id only.

## The chain

| Option | Verdict |
| --- | --- |
| List the spare's top, and try every cluster there | Wrong. A neighbour's segment can have the same name, and a restore has no outline to check it against |
| A new setting with the ids | The first plan. A cluster that 0.7.0 took over would have to learn it from the marks, so the old walk would stay beside it |
| The ids alone, from any source | Not enough. After a restore that lost the last seconds, the old cluster's later segments hold other records, perhaps under the same names |
| The restore points | **Chosen** |

The fact was stored already. Every restore, since before there were archives, adds a `RestorePoint` to the settings, with the old id and
each shard's shared end. Only the cursors read it. `Ancestry` now reads it too, so no format changed, and clusters that 0.7.0 took over
need no migration. None of the rejected options was built.

A restore point doesn't say whether it came from a backup. That does no harm to a reader, since the shared bytes are the same. The
archive's scrub still follows only the objects that stand for inherited history, so that a new archive leans on no older one.
`MarkScrub` follows a link only while one of its marks is there.

With the ends known, a take-over no longer copies the spare under its new id. For a billion checkouts that was up to 600 GB, during which
`archive status` exited 1.

## What a restore may evict

A restore evicted by the budget alone, which left history in one store. It needs to know what has two copies.

| Option | Verdict |
| --- | --- |
| Evict nothing | Safe, but the nodes of a cluster with a budget have no room for it |
| Mark it as lacking, and let the nodes fetch it | It is in one store until they have, which is the bug again for hours |
| List the spare | Right while the spare answers. If it was lost with the site, nothing may be evicted, and the archive alone is then enough only with larger disks |
| Let each base state what its leader had evicted | **Chosen.** It needs no second store. The listing stays for the bases of 0.7.0 |

What the old nodes kept was compressed, and a restore writes it out in full. So restored folders can be larger than the budget until the
nodes have sealed them. That was so already for a cluster without a budget.

The restore evicts a segment by the old leader's word, even if the spare has lost it since. That segment was in one store before the
restore too, and the scrub copies it again.
