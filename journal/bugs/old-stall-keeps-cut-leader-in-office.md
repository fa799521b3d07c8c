# old-stall-keeps-cut-leader-in-office

**Found by** a model-run test of 0.5.0 on real processes. **Fixed.**

**How it showed.** Zones were 100 ms apart. Half a minute after one stall of the followers' disks, a cut-off leader was replaced in 10 s, and not 2.

**Cause.** After a stall, `Patience` lets a leader wait twice that long for its followers. Only a commit of under 87 ms ended that. Distant zones make none, and nor does an idle shard.

**Fix.** The allowance runs down as time passes, to twice what the last commit took. Five seconds after that commit it runs down to nothing. A failed hand-over waited for the same allowance, and gains alike.

**Cost.** None that we measured.

**Test.** `PatienceTest`.
