# The oldest release that a node works with

## The problem

Release 0.4.0 could share a cluster with 0.2.2 and 0.3.0. So 89 lines in 64 files asked for the cluster's level before they sent a message or served a route, and a checkout's leader
carried `EarlyCompletions` and a barrier for reads, which did nothing at 0.4. Each new feature had to be right beside all of that.

## Options

| Option | Why it lost or won |
| --- | --- |
| Keep every mixture | The tests grow with each release, and only a cluster in the middle of one upgrade ever takes their other branch |
| Ship the jar of 0.4.0, and run it until old shards are mended | It would also delete the old rules of `apply`. But the launcher would run two builds, and so would a restore |
| Read every placement as being at 0.4 | It is one line. But a shard could log the new level while the `node` file still let 0.3.0 open the folder |
| **A floor: turn older peers away, and give a shard no leader's role below it** | Chosen. Old logs still replay under their own rules, and nothing else knows of them |

## How it works

- The handshake turns away a build before 0.4. While this cluster is itself below the floor, it also turns away a node of 0.4.0 that doesn't yet require 0.4, since that may pass our entries on to an older one.
- A member that is down used to hold the level back, as it might return with its old build. It now holds it only at the floor. Otherwise one dead machine would keep a restarted cluster from serving.
- **The outbox is posted before the level rises.** Release 0.3 showed `completed` a commit early, so its folder can have a posting checkout that a client saw completed. The first idea was to raise the level and then wait for the outbox.
  A second leader would see only a shard at 0.4 and answer at once. In this order the level itself records that the wait is over.
- Every new shard starts at the first level too. For that one commit its callers are told to send again, which the router does for them.

## What went wrong

We first deleted every test of the level from the leaders. The simulation makes old folders by letting this build play an old level, and its leaders then proposed search runs, feed positions and
watched holds, which an image of 0.2 has no place for. Replicas diverged in up to 2 of 10 seeds. No real cluster can do that, but the played state is worth having, so those few tests stay.
A played node sends today's messages, so only `DataFolderTest` and the black-box `upgrade` scenario meet the bytes of a real old release.

`Correction` and `FirstLevelChargebacks` aren't in a `legacy` package. The rules call them and they call the rules, so the packages would form a cycle.

## What was left

A child that was still filling when a cluster of 0.3 stopped took its parent's posting checkouts after it had risen. Release 0.8 [closes that](bugs/child-of-an-old-split-goes-backward.md).

## Measured

The black-box `upgrade` scenario ran from real builds of 0.4.0, 0.3.0 and 0.2.2, once each, on CPUs that other builds and tests were using. No promise was broken. Each run still failed its last step,
since the load left out 17%, 12% and 6% of its shoppers.
On eight idle CPUs, the runs from 0.4.0 and from 0.2.2 then passed whole. The one from 0.3.0 wasn't repeated.

# The floor at 0.6

## The problem

Three releases could be peers of 0.7, and each mixture needed its own tests. Nodes of 0.4 also [overran a small gateway](bugs/nodes-overrun-gateway-before-upgrade.md), which no later build could mend.

## What changed

`FLOOR` is V0_6, so 0.4 and 0.5 now upgrade as 0.2 does: all nodes stop. A node of 0.6.0 is turned away too while its cluster is below that level, and each of the two refusals names its cause.

| Kind of gate | What became of it | Why |
| --- | --- | --- |
| It only shaped a message, or refused a query, for a peer of 0.4 or 0.5 | Deleted | Such a peer never gets a packet, and a shard below the floor answers nothing |
| It is in `apply`, an image or a file's form | Kept | Old logs replay at their own level |
| It shapes a command or setting that is stored | Kept | The simulation makes old data by playing an old level, and would otherwise store what no release did |
| It is in elections and claims | Kept | The directory must elect a leader at the old level before the level can rise |
| It reads a form that a node of 0.6.0 sends before it has heard of V0_6 | Kept | That node is a peer from the first of the two commits on |

The outbox is still posted before the rise only below V0_4. A shard of 0.4 or 0.5 never showed a checkout early, and needn't wait for the ledger.

## Wrong guesses

- A review had put the gain at 1,500 lines. That assumed that old folders needn't open. They must, and the product lost under 100 lines.
- We expected the raised floor to find faults in the stop from 0.4. It found none there, but [one in the rolling upgrade from 0.6](bugs/restarted-replica-differs-after-upgrade.md), because most suites had never started at that level.
- Two of three nodes don't serve by themselves after the stop, as after any full stop. They need `cluster start-without`, and the guide now says so.
- The planted bug `early-below-the-level` sent early votes to nodes of 0.4. No such peer is left to be harmed, none of 24 seeds found it, and it is deleted.

## Measured on real processes

`scripts/upgrade-drill.sh` founds a cluster with a released build and two gateways, and plays `marketplace.json` with its faulty gateway. Before 0.5 the orders are plain ones, and there is no archive or
eviction. `roll` upgrades one node, rolls it back, and kills and pauses old and new nodes in the mixed cluster. Both ways then kill two nodes, pause one and kill all, just after the level has risen.
A run passes if the audit finds no broken promise, `verify` and `reconcile` pass, and 1,000 orders from before are read and some refunded. With an archive, all disks are then deleted, and the restored cluster must have the same trial balance.

| From | Way | Archive | Checkouts offered | Reads of evicted history | Result |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | roll | synchronous | 7,580 | 220 | Passed |
| 0.6.0 | roll | trailing | 10,720 | 854 | Passed |
| 0.5.0 | stop-all | synchronous | 2,961 | 78 | Passed |
| 0.4.0 | stop-all | none | 2,961 | | Passed |
| 0.3.0 | stop-all | none | 2,961 | | Passed |
| 0.2.2 | stop-all | none | 2,961 | | Passed |

- The rate was only 20 to 40 a second, since other work kept 60 to 150 threads waiting for the 16 CPUs. The runs show that nothing is lost, and say nothing of latency.
- The rolling runs' verdict is `PARTIAL`, because the drill refunds 100 old orders during the sale, which the load tool can't vouch for.
- In the second run, two nodes had converted 26 of their 28 outlines and the third none when all were killed. Cuts at single disk steps are left to `ReleasedClusterTest`.
- No run lasted until the old operations had all been read again, so `reconcile` said that late failures weren't covered yet.

Six earlier runs didn't reach their end:

| Runs | What happened |
| --- | --- |
| 1 | The fill at 1,200 a second overwhelmed the starved nodes of 0.6.0. It now uses few large orders |
| 1 | We stopped it, since the restarts took so long that the sale ended first |
| 1 | The last node wasn't ready within two minutes. It was copying shards one by one, on threads at nice 15, which get almost nothing on such a machine. The later runs have fewer shards and wait longer |
| 2 | `archive keep-local` ended with an unknown outcome, after each try had taken over 5 s. The drill now repeats it, as the command says, and after the sale |
| 1 | The audit's `protocol` promise broke, because the workload sent 0.2.2 fields that it never had |

# The floor in 0.8

It stays at 0.6, so no further release is turned away. A review found some forty lines that serve only a simulated node of 0.4 or 0.5: the roll call by which such a node restarts beside a dead peer, in `ContinuityWatch.onRollCall`, `Admission.running` and `RollCall.callAll`.

A trial deleted them. Twenty suites that begin below the floor passed, on 2 to 60 seeds each, and so did the tests of released folders and archives. `WaitingPeerTest.aNodeOfAnOldReleaseCanRestartJustAfterAPeersDeath` failed, and would go with them.
The deletion was not kept, since the other tests that play old levels, and the three planted bugs that show only in `close-calls-0.4`, had not been run against it. It is still to do.
