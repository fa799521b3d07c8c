# A node's own class path, and typed settings

A review of 0.6.0 found that every node had the load generator and the benchmark on its class path, that about 50 files
parsed settings out of a map of texts, and that one place in a Raft group had four names. None of the changes below was
meant to alter a stored or sent byte.

## The class path

| Option | Outcome |
| --- | --- |
| Move the benchmark out of `cli` | Not built. It needs `cli`'s local cluster, and `cli`'s tests need it, so the jars would have to be gathered by a third module that took all those tests along |
| Have the launcher leave some jars out by name | Not built. The benchmark and the node's entry point were in one jar, and such a list falls behind the poms |
| Move the node's entry point and its rehearsal into a module of their own | Chosen. It moved twelve files, and none of the benchmark's |

The manifest of `tessaly-daemon.jar` names its dependencies, so Maven decides what a node has. That leaves out five jars:
`tessaly-cli`, `tessaly-load`, `tessaly-client`, HdrHistogram and async-profiler. The simulated gateway stays, since the
[rehearsal](rehearsal.md) sells against it. No gain in speed was expected, and none was measured.

Bouncy Castle looked like the command line's alone, for `tpay certs`. But Netty uses it, if it is there, to read private
keys that aren't in PKCS #8. So the daemon names it, or a node with such a key would have stopped starting.

An ahead-of-time cache fits only the class path that made it, so `tpay train` runs on the daemon's too.

## Settings

A `Setting` has a name, a codec and perhaps a default, and a `SettingFamily` makes one for each webhook, key or gateway.
Each is defined in the class that owns its meaning. One list of all would have had to know the types of four modules.

The map of texts remains the stored form, and changes still travel as such a map. The directory compares settings by
their prefix and their text, and must carry those of a later release without understanding them.

Some values used to be compared as text, and are now parsed. The sources of 0.2.2 to 0.6.0 write each of those in
today's form. An empty text, which a restore by 0.5 left behind, counts as no setting.

A pause is now a record of who made it. The stage of a recovery is still derived from the pauses, because a stage of its
own would be a new stored setting, which a restore of an older backup would have to derive anyway.

## How the behaviour was compared

The simulation's fingerprint covers a run's packets and their times. Seed 1 of 29 suites that use settings was run before
and after. In 22 the fingerprints were equal. The other seven passed, and their fingerprints also differ between two runs
of the old build, probably because they make keys and seals with a `SecureRandom`.

**The first comparison failed in most suites,** though the nearest unit tests had passed. One reader of settings had been
tidied to use two others. `Placement.derive` cached them by `computeIfAbsent`, which throws on a nested call, but only
if the keys share a bucket. So it depended on the identity hashes of one JVM. `derive` now allows nesting, and
`StoredSettingsTest` nests a hundred readers.

## Twins

| Pair | Outcome |
| --- | --- |
| Three counters of parallel steps, and four walks in turn over objects, peers or intents | `Fanout`, in `base` |
| `HistoryRepair`'s choice of a peer, and `Peers` | Merged, with the same random draws |
| `BlockingStore.Call` and `StoreCalls` | Kept apart. One gives up after some tries and runs on any thread. The other never gives up, runs on one loop, and counts only under a lease |
| `CallRows`, `RestingStreams` and `PackedMap` | Kept apart. They are rows grouped by key, a ring of fixed rows with references, and an ordered map that is part of the stored state |
| `CardCheck.needsCheck` | Kept. It is the public face of one method of `CardNumbers`, and repeats no logic |

## Names

*Slot* and *seat* had come back since [the first renaming](names-and-modules.md). The code and the manual again say
*replica id* and *assignment*. Only a parameter of the backup's internal calls is still `slot`, since older commands send
it. The archive's `Lease` is now `ArchiveLease`, and that of a gateway's budget is `BudgetLease`.
