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

## What is left

A child that was still filling when a cluster of 0.3 stopped takes its parent's posting checkouts after it has risen. One of them can read as pending for a commit. The manual says to let a split finish first.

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
