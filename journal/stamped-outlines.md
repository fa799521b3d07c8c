# Outlines say as of when they are enough

## The problem

A command may take a record that has left its outline for one that is done with. That is [how the ledger does without the store](what-commands-read.md), and it holds only for commands after the state whose rule thinned the outline.
A peer's outline [broke it](bugs/mended-outline-parts-the-ledgers-replicas.md), and replicas computed different balances.

## Options

Only the bold row was built. The others were ruled out by reading the code, so they have no numbers.

| Option | Verdict |
| --- | --- |
| No command reads a record only if it is at hand | A page of sales has only fingerprints and positions. Whether a sale is released is in the sale, so every refund of an old order would wait for the store |
| Never take a peer's outline, and make it again from the segment | Each repair would need the store, even when no command needs that outline. A new replica would copy every segment before it voted |
| One mark for the whole shard, which says that some outline is ahead | Each deadline of a hold that ended early reads an absent record. A replica that caught up would fetch for all of them |
| Jump over the commands with a copy of the peer's state | It needs no store. But a replica that is stopped for a repair can't copy, and one whose log goes beyond the copy must keep that log. It would be a second way out beside the fetch |
| **Stamp each outline with a log entry, and fetch what it lacks until that entry is applied** | The stop, the fetch and the replay were there already, for a command that reads an evicted record |

## Where the stamp is

| Place | Verdict |
| --- | --- |
| The message, and a file beside the outline | That file can be lost by itself, and the outline would then be trusted |
| The outline's name | It must be renamed under its readers, and 0.7.0 would take it for missing |
| Its table, in a new version of the format | That must wait for the cluster's level. A rolling upgrade is just when replicas fall behind and copy |
| **Its header, after the version** | The checksum covers it, and every release skips what follows the version. So it holds at any level, and a node can still go back to 0.7.0 |

A replica stamps each file that it makes with its checkpoint's entry, since each rule that it has used is older. It does the same when it sends one that has no stamp. A stamp stays true while the records stay the same, so it is passed on unchanged.
A node of 0.7.0 sends none, and the taker then asks it how far its log has come.

A stamp has the entry's term too. If a forced start gives that entry up, no later log includes it, and the outline is never trusted.

## When a stamp is reached

A follower goes by its durable checkpoint, since it applies lazily on another thread and may replay. A leader goes by its log, so that its searches and lists don't fetch what it has passed.
An outline is thinned again, and so gets a new stamp, only once a checkpoint has passed that.

## Wrong guesses

**That one position would do for both.** A leader could then have thinned an outline, and replayed older commands over it after a crash.

**That a replica's own outlines need no stamp.** A [slow copy of its folder](bugs/slow-copy-parts-a-replica.md) puts them beside an earlier checkpoint.

**That comparing the replicas at the end would find the bug.** The suite passed 13 seeds with the fix taken out. The wrong replay wrote no records, so a copy of the state healed it within a second. The suite now samples the replica every 10 ms as it returns.
