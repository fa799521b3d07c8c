# bad-command-stops-every-replica

**Found by** a model's reading of this project's manual and journal.

**How it showed.** It was never seen. A committed command that can't be decoded stopped each node that applied it, and again at every start, with all their other shards. The test makes one from a setting that no placement can hold.

**Cause.** Skipping such a command could part a replica from its peers, so the node was stopped on purpose.

**Fix.** Only that replica halts. It keeps its files, shows as `halted`, and tries again when its node next starts.

The first fix caught only a command that couldn't be decoded. A review then found that any other exception in `apply` still ended the node: a new kind of entry that no saga waits for would have reached a `requireNonNull` on every replica. Now whatever a state machine throws in `apply`, in a replay, in `load` or in `write` halts that replica alone. Running out of memory still ends the node, since the heap is everyone's.

The first fix had a second gap. The halted replica was closed, but its checkpoint still held the node's one write-ahead log back, so the other shards' traffic would have filled the disk. It is now read from the disk again and left unloaded, like one that waits for a repair. So it folds its part of the log into its checkpoint, serves its history to peers, and is deleted if its seat moves.

The directory's state is small and immutable. So its leader now applies each caller's command to a copy first, and refuses one that fails there. The other shards' leaders decode each caller's command, but can't copy their state.

**Cost.** One `try` for each batch, and one more placement for each change of a setting. The simulation fails a run in which a node logs an exception, so a halt hides no bug from it.

**Test.** `BadCommandTest` and `FailingStateMachineTest`.

**What is open: a shard of payments stops,** if all its replicas halt, until a build that can read the command runs. A replica can't tell a command that nobody can read from one that only it misreads, and a command may have changed the state before it fails. Skipping could then lose a commit unseen.

**What failed.** We let every replica skip a command that throws. The shard then went on. But nodes that restarted on a build which misread a confirmed hold skipped it in their replay, and it read 404.

A skip that all the replicas agree on, each going back to its checkpoint first, does no better. In one history no build ever read the command. In another the leader applied it and answered, all lost power before they wrote again, and they start on a build that misreads it.
The disks are the same in both, and a skip loses a confirmed write in the second. Only the leader that proposed it, in the same run, knows that nobody was answered, and it can't know that each follower fails as well. A void that only that leader may write was not built. Followers would have to take back a command that they may have applied, and the shard would still halt if that leader died first, or if only a replay failed.

**The void, designed for 0.8 and again not built.** It can be made safe. It must follow the bad entry in the same term, so that no leader has answered from that entry, and no replica may apply the entry before it knows whether a void has committed.
But it doesn't keep the shard going:

- Each void throws the state away, since the command may have changed it. Every replica then loads its checkpoint and replays its log, and the shard serves nobody meanwhile.
- A leader derives its own commands from that state: a call's outcome, a timeout, the ledger's acknowledgement. The state is the same after the void, so the same command comes again at once. A caller's comes again too, since callers repeat what gets no answer.
- To end that loop, the command would have to be barred for good. Its payment then never ends though money has moved, or its outbox stays unposted, and only a fixed build mends either.

So the void would trade a halt that names its cause for a shard that reloads without end. It would also add a look ahead to every reader of a log: replays, splits, restores and standbys. This is reasoning, and was not measured.

`FailingStateMachineTest.theShardGoesOn` is expected to fail, and `butNotWithoutACommandThatAnEarlierRunHasConfirmed` is the other history.
