# damaged-logs-halt-needlessly

**Found by** a model's reading of this project's manual and journal. **Fixed** from the level of 0.6 on, where the replicas know how far their logs went.

**How it showed.** The logs of most of a shard's replicas have holes, in different places. Every entry survives somewhere, yet the shard halts. Nothing is lost in silence, and the damaged files are kept.

**Cause.** A replica keeps its log only up to its first hole, and [drops what is behind it](../repair.md). No one log then reaches as far as the others did.

**What was tried.** A fix was built in b69df715, and undone. Recovery kept the entries behind a hole, each under the position of the one before. A halted replica appended whichever followed its own last, from its own disk or a peer's.
No state had to be copied, since the longest log lacks only entries that are behind a hole everywhere. Of the first 200 seeds of `damaged-logs`, 23 halted in place of 83, and 800 seeds lost nothing.

A model-run test of real processes then found three bugs in it within the hour:

- [A stale replica led, and confirmed checkouts were lost.](mended-log-lets-stale-replica-lead.md)
- [The mended replica was out, and nobody could lead.](mended-replica-is-out-and-none-leads.md)
- [The mending followed a dead branch.](mending-follows-dead-branch-and-halts.md)

Our argument was that a mended log is still a start of some leader's. That was true, and too little: the restart rule and the quorum marks also assume that no log grows without a leader. A halt that is promised is better than that protocol.

**Fix.** A halted replica regains only the log that it once had. Its summary says where that ended, and each entry names the one before. So it walks back from there through the entries on any disk, and takes the whole chain or nothing: see `LogMending`.
It can't follow another's dead branch, or gain the marks that take it out.

By our reading the first of the three bugs would still have come back with five replicas. So a mended replica renews its [claim](replaced-node-makes-two-majorities.md), and whoever hears of the longer log forgets its report of the shorter. No test stages that race.

A later model-run test found that only damaged peers gave entries. So a hole in two logs halted a shard whose third replica was whole, and merely lagged. Such a peer now gives the entries that it has yet to apply,
and for earlier ones the damaged replica copies its state first. That state is committed, and no further than the peer's own report.

**What is left.** A shard still halts if an entry is lost on every disk that had it, if most replicas have also lost their summaries, or if checkpoints are damaged and the log before them is gone.

**Cost.** A damaged replica keeps its replayed entries in memory until it has caught up.

**Test.** `LostLogTest.logsWithHolesInDifferentPlacesRepairEachOther` and `anUnharmedReplicaThatLagsFillsAHoleThatBothOthersHave`. `damaged-logs` and `five-damaged-logs` now also stage absences and dead branches. Of 800 and 300 seeds, 68 and 15 halted, and none lost a checkout.
