# Review before the first release

[The second review](#the-second-review) follows it.

A model that wrote none of the code read it against what it depends on. A test counts below only if it was run.

## Faults

| Wrong assumption | What could happen | Now |
| --- | --- | --- |
| Every node has the same `--gateway` list, for good. Only the help said so. | A payment's gateway is its place in the list. With another length or order, a new leader replays a key at a gateway that never saw it, and money moves twice. | Fixed. The founder's list is stored, and a node with another length or order neither joins nor restarts. `KeySafetyTest`, `DamagedDataIT` |
| One second of slack covers clocks that differ by 2%. | It does for keys of 40 s. At the default of 24 h it is 12 parts in a million, so a call that is open for a day could be replayed just after its key was forgotten. | Fixed. The safe window is at most half a key's life, which costs such a call one search. `KeySafetyTest` |
| `File.list` gives null, and `Files.exists` false, only for what is missing. | They do so on any error. A log folder that couldn't be read counted as empty, and a checkpoint as lost. On two nodes that is an undetected rollback. | Fixed. Only "no such file" means missing; any other error stops the node. `FileDiskTest` failed before |
| A Netty decoder that is replaced hands on its bytes later. | It does so at once, when the receiver wasn't yet in the pipeline. Packets in the same read as a peer's proof were dropped, with the byte that names its loop. This cost only time. | Fixed. `PeerNetworkTest` failed before. A first test with two real ends passed on the faulty code, so this one writes both frames in one piece |
| Netty's `connect` never blocks. | It looks a name up on the loop, so a slow name server would stall every shard of a lane, and the StatefulSet uses names. | Fixed. The look-up has its own thread. Dialling by name is tested; a slow name server isn't |

We chose not to pin the gateways' addresses themselves. A gateway's host can be renamed, and nodes can reach it through
different proxies, so that would need an override, which would then be the unsafe option. After 0.1.0 a new address was
made to [prove itself](unknown-outcomes.md), and a request that is always rejected to end.

`--accept-data-loss` had no memory, so in a unit file it accepted later losses too. Naming a loss by the survivor's log
position would take one name for each shard, and a list of used names is wiped with the disk. So each run of a node draws
a name, logs it with a halt, and honours it only at its next start. A shard that is lost between that line and the
restart was accepted with the rest, [up to 0.3.0](bugs/accepted-loss-covers-later-shards.md).

## Not fixed

- Nothing can check `--gateway-key-ttl` against the gateway itself, or notice another gateway at the founder's own address.
- The safe window counts a key's life from when its operation was made, but the gateway counts from the key's first
  use. With keys of about a minute or less, a gateway that takes over a second between the two uses up the slack.
- The limits of a restore in `docs/operating/backup.md` rest on the operator: pending payouts must
  end before `recover`, and the old nodes must stay off.
- `DataFolderTest` rebuilds the indexes, so it doesn't cover RocksDB's files or a backup's manifest.

## Read and found right

- **MicroRaft**, against its source for votes, pre-votes, append responses, heartbeats, replication and hand-over. A
  follower refuses sticky votes for the whole heartbeat timeout, which the lease needs. A failed append confirms a read
  only in the leader's own term. A late hand-over can't win after the empty entry. `replicate` is refused only during a
  hand-over or with 1,000 entries pending, and a tenure meets neither. Snapshot handling wasn't read in the library.
- **RocksDB**, from knowledge of its API and not from its source. The covered position is in the same batch as its keys,
  so an index without a log loses both together. `keyMayExist` does no I/O, and says yes when it can't tell.
- **The gateway's protocol.** Only an operation's own status settles a call. A key is given up only after a stored 500
  and a search that starts after the lag. A pending capture is never abandoned, and nothing waits for a callback.
- **`platform:tax` can go negative**, when a refund follows a remittance. That is the true balance: the authority has
  been paid too much. Refusing the refund would be wrong, and later remittances fail until sales cover it.

## The `reconcile` suite's second oracle

The first, which was never published, worked out each currency's total from the gateway's true record and the planted
breaks, and missed the planted extra rows. The second sums the feed's CSV with its own parser. The two versions differ in
nothing else: the comparison is still exact, and the breaks found must still be exactly those planted.

It was weaker in one corner. It skipped a currency that has no row in the feed, as when its only operation is left out.
It now expects 0 there, and so is at least as strict.

## Three fault tests that their authors changed

Runs were on a shared, busy machine.

**The fence in `FailingNodeIT`: both changes are sound, but it counted too early.** Freezing the owner in a wave of retries
makes the test harder. Turning the key check off late hides nothing: the test counts calls whatever their keys, the check
is off for all the time after waking, and no fence can recall an earlier request. The limit of two calls, one a lane, didn't change.
But it read the gateway's count of *answers* as soon as the node had dropped its calls, when some could still be on
their way. It now counts until a second after the node leads again. With the lease it counted 0, in one run. Without, it
counted 17, 6, 16 and 13, and so failed four runs of four, where it had failed one of three. It still depends on timing,
so the simulation's `Fence` is the exact check.

**The `console` suite's last look: sound, with one gap.** The stuck list is never cached, so it is checked at once. An
overview is documented as reused for a second, after a survey of at most 2 × 400 ms at this size, so 1.8 s is the
product's own bound. The first version, with no wait, asked for more than is promised. The gap: a silent shard adds
nothing to the list's total, so 0 could mean "nobody answered". Every answer must still show 0, and within 2 s one must
cover every shard. 300 seeds passed.

**Every open call is driven: sound.** The assertion never changed. The product had been made to invent progress for a call
that the driver didn't know, and no longer does. The planted `call-not-driven` fails at seed 3. The check sees only
checkouts on the stuck list; one that is missing from it and undriven fails the run by never becoming final.

**`Driver` keeping a held capture is right**, by reading. The entry is over, so it can't be sent or hurried, and the desk
closes it once. The commit of its group, or a callback, removes it, and the end of a tenure passes its group on to the
next leader.

## The black-box check's changes after its failures

These are 8593845 to 1edaef9, judged by reading. The check is as strict as before but for two things: one excuse, and the load.

| Change | Verdict |
| --- | --- |
| `wasUndoneWhenLost` accepts the reason `canceled` | **A loosening, and wider than the manual.** The test was right and the product wasn't fixed: the promise was cut to fit. It concerns only the reason, in `restore`, and no money. But it has no lower bound, so it also excuses checkouts undone before the backup, and it reaches 12 s past the restore, when the new cluster may be voiding. A wrong `canceled` there is caught only if a client heard another reason that the restore didn't take back. It should ask for an undoing that the old cluster sent and the backup lacks |
| Shoppers are left out past 2,500 open clients, or 150 ms late | **A lighter load, with no floor.** Every request sent is judged as before, but a run passes however many are left out: 38% in run 9. The limit on clients also eases off just when the cluster is slow. Run 7, with 1%, is the only full pass near the stated rate, and it had another seed than the failures |
| Ten shards, and no second compiler | A changed setting, not a changed check. Slower nodes make no limit easier, but the default shard count and compiler are no longer tried here |
| The relays have a thread | Sound. The cuts, their 8 s, and both conditions (bytes were held, a write was accepted) are the same |
| Disks are copied and deleted synchronously | No check changed, but the clients stall meanwhile, so shoppers can be left out during those faults |
| Planted rows are no longer excused from "at most once" | Sound, and no looser: they are only in the feed, never in the true record |
| A planted break is known by its own operation id | Sound. The old lookup couldn't find a row that only the feed has. It must still be one that was planted |
| Balances are bounded with running totals | Equal: the same two bounds, with the same strict comparisons |
| A refund is sent again once its checkout is final | Sound: a client can't expect to refund a checkout that isn't complete. Payouts now go among the checkouts, which is harder than the manual's order. A refund that races its resent checkout is no longer tried |
| Resends are paced at 200 a second, not with a 4 ms sleep | Up to a fifth slower on an idle machine, and faster on a busy one. No check changed |
| Evidence is saved before judging; `isCapture` is simpler | No effect on a verdict |

# The second review

A model that wrote none of 258d462 read it against the libraries' source: RocksDB's main branch at 11.9 (we use 11.8.1),
Netty's transport at 4.2.21, its TLS and HTTP/2 code at 4.2.7, and MicroRaft 0.9.

## Faults

Each has a test that failed before its fix, apart from the last, which was measured.

| Wrong assumption | What happened | Kept by |
| --- | --- | --- |
| A failed dial closes its channel. | With no file descriptor left, Netty gives a stand-in that never closes. That lane never dialled the peer again. | `NoSocketsLeftTest` |
| A dial's listener runs on its loop. | In the same case it runs on Netty's global thread, and so did the callbacks of the waiting gateway calls, in a race with their lane. | `NoSocketsLeftTest` |
| RocksDB calls all damage `Corruption`. | A missing manifest is an I/O error, so the node stopped at every start. A crash while a damaged index is being deleted can leave that. | `RocksIndexTest` |
| RocksDB's cache bounds its memory. | Filters and table indexes were outside it. See [the indexes' memory](index-memory.md). | `RocksIndexTest` |

## Read and found right

- **RocksDB.** `keyMayExist` says *no* on any error, which would hide a key. But it reads no file, and a filter that can't
  be read says *maybe*. `multiGet` reports damage as a missing key, so it must never replace `get`. We ingest no files.
  The simulation now fails a run that reads a closed index or file; none of 3,000 seeds did.
- **Netty.** Every buffer is released by a Netty handler or handed to a channel. Registering a channel again clears its handlers'
  cached loop. Clients check the certificate's name by default, which now has a test. Padding counts towards the HTTP/2
  window, a reset frees what its stream held, and waiting requests have their own limit.
- **MicroRaft's snapshots.** A request without a chunk can never complete an installation, so the library never replaces
  a log behind our back. It commits up to a snapshot only if index and term match. We answer with our applied index, which
  would be wrong towards a stale leader with another entry there. But that entry lost to a later term, which this slot's term has reached.

## The hand-over of a log in a planned move

We found no way for it to lose an acknowledged write while a shard has one damaged replica at most.

- The old host stops before it writes its testament, which includes entries that it hasn't synced.
- It saves the placement before it retires, so a crash can't bring it back. An old disk can, but then it needs a report
  from the peer that already knows the new epoch. An old disk on that peer as well is beyond the guarantees.
- The heir drops entries only if they conflict with one that is committed. It takes the term as one in which it has voted, and waits out a lease.
- The ticket is only in memory, so an heir that restarts can't inherit twice. It falls back on the restart rule.

It had no direct test, and 1,200 seeds of `moves` didn't notice an heir that drops the testament's entries. `TestamentTest`
now has each case. The order of fence and testament still rests on this argument alone.

## The last changes to fault tests before 258d462

| Change | Verdict |
| --- | --- |
| 45d9eec: the black-box check accepts 409 `already_paid` | Stricter on the whole, since no payout's final status is excused any more, and the 409 needs a payment at the gateway and that payment's break. But it excused any verb, so also a read of that payout. Now it excuses only a PUT. Nothing checks that the 409 saved nothing |
| 3d9f723: `FailingNodeIT` counts for longer | Stricter, with the same limit |
| dd44c63, 3d9f723: the `console` suite | Stricter: a shorter wait, a missing field no longer reads as 0, and every shard must answer. The overview is read up to 2 s later if a shard is silent at first |
| cbfeffc, e3aa016: the fence's workload | Harder: 900 captures in place of 300 checkouts. The least that the frozen node must own rose from 50 calls to 120 |
| 260092f: timers may run late after a freeze | Wider. Half of the lanes keep the old order |
| `Restores` and `BackupIT` | The same conditions. They now read every page of breaks |
| e17a4d8, 8bb0a02, 2a7d4f1 | Moved or formatted, with the same assertions and patience |
| 8593845 to 1edaef9 | Judged above. The excuse for `canceled` has since been removed; the load still has no floor |

## Four planted bugs that random faults missed

Each needs a particular letter to be held across a wipe, a restart or a hand-over. More seeds were the wrong tool, so
`close-calls` scripts the letters between real nodes, and checks for the harm itself. All four rules turned out to be needed.
The real code passed 2,000 seeds. Its first version polled up to 50 ms late, held the wrong vote, and caught one bug in 1 seed of 80 or none.

## Power cuts on real processes

[Testing](../docs/internals/testing.md#power-cuts) has the method, and [Power cuts](power-cuts.md) the runs. A build with no sync at all fails, but
only by halting: it loses even the record that its replicas were ever whole. That doesn't show that the audit would see a small loss. So a second
build syncs one write in a hundred, recovers from every cut, and was caught with 8,866 broken reads and missing payments.
