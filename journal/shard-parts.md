# A shard's state is a list of parts

## The problem

A review of 0.4.0 followed one checkout through the code. Four wrappers stood between the log and the rules: one for the feature level, one for splits, one for extensions, and one that handed effects
to the leader. Three of them looked at a command's first number to see whether it was theirs, and the leader's side had three more. An image was the wrappers' outputs one after another, so nothing could be added to it
without a test of the level in the right place. Surviving a split was a checklist, behind two methods that did nothing by default.

Many of the files in `bugs` join two of the words split, restore, upgrade and restart. Three features that each add state were about to be built side by side.

## What was chosen

`ShardState` holds a level and a list of `Part`s, and has no reference to a node. `ShardLeader` holds one `Duty` for each part. Both pick by one byte, the `PartTag`. From level 4 an image and a handover
have a tagged section for each part, and a section that isn't read to its end is an error. Below that level the contents follow each other in the order of the tags, which gives exactly the old bytes.

| Question | Options | Choice |
| --- | --- | --- |
| How fine are the parts? | Checkouts, refunds, the outbox, watched holds and spoiled keys each as a part; or all as one | One. A single command changes several of them, so as parts they would only call each other. Their old order in an image also differs from that in a handover, and the number 80 is a spoiled key as a command but a wait for a leg as a query. A part is what has commands of its own |
| Do the sagas' commands get a tag? | A tag in front from level 4; or every number below 90 is theirs | No tag. It would add a second form of the commands that a checkout sends, and old logs need the first for ever |
| How is a section framed? | A length of variable size; or four bytes | Four bytes. A ledger's section can be tens of megabytes, and a length of variable size would have to move it |
| How does a child know a handover's form? | A mark at its start, as an image has; or a field of its records | A field. An old handover starts with minus the number of restores, so a shard that was restored four times would have looked like level 4 |
| A parent at level 4, and its child still at 3 | Refuse the split until both have risen; or the child follows | The child's leader proposes the parent's level ahead of the last piece. A split is never taken back, and no log should wait for another |

The first version had a hole. Below a part's level its section wasn't written and its callers were refused, but its duty still ran. So a simulated cluster of 0.2 built a search index that its images lacked,
and 3 of 16 seeds of `upgrade-books-0.2` failed with replicas apart. A new part's duty would have done the same beside nodes of 0.4.0. Such a duty now rests, and a command for a part below its level halts the replica at once.

## The test

The suite `parts` takes one busy cluster through a split at the old level, an upgrade, a restart, moves, another split and a restore. It asks the node for the parts, so it has no list.

| Way to compare | Verdict |
| --- | --- |
| Stop the traffic, and compare the state before and after each event | Not built. Timeouts, reconciliation and indexing go on, and a quiet shard has little in it |
| Compare replicas at the same entry, as `ReplicasAgree` does | Tried. Entries are numbered anew after a restore, so it failed 8 seeds of 8 for no fault. It also sees state that an image lacks only if a restart falls at the right moment |
| Split a copy at the end, and compare it with the shards that were split early | Not built. A field that the handover forgets is missing on both sides, so they agree |
| Before each command, load a twin from the image, and give the command to both | Chosen for restarts. On all three replicas a seed took 9.4 s of CPU, and on one 4.3 s. It runs on those that have led, so that it also sees a query change the state |
| Count how often each section's bytes name each checkout, before and after a split | Chosen for splits and upgrades. It needs to know no part's form, and shares no code with the handover |

It found each of 11 planted bugs within six seeds, and no bug in the code as it was.

Two builds were also compared directly. For three seeds, every command that a leader applied at level 3 was given to the classes of 0.4.0, with the image and the history from just before it.
All 3,913 gave the same image, reply and records, byte for byte. Nine of them gave a shard's ids up, and 27 copied a parent's records. That check needs the old build, so it isn't kept.

The suite can't see a split lose something that names no checkout, such as a count or a total. A part that divides such state needs a check of its own, as `split-holds` has for the count of parked holds.
Nor does it look inside a part: a new field of the sagas counts as filled as soon as they hold anything.

## Queries, screens and instructions

The same review found that reading had effects. Six kinds of query settled a call, cut a backup or took room in the admission, and `screen` took callbacks and appended to the bytes that were logged.
Looking for them turned up two more: the start of a verification, and the recovery's requests. All eight are now `Instruction`s, and a callback is a `Callback`.

A message type of their own on the wire was considered. Nodes of 0.4.0 send them as reads and writes throughout an upgrade, so a new type would have been a second path beside one that must stay. They keep their bytes.

A command now passes a screen, which only refuses, and then the admission, which takes room for its work and so can't be free of effects. The leader returns a `Decision`, which may name another command to log.
The screen looks an id up only while intake is paused, so a new checkout is still searched for once.
