# runbook-pause-fails-when-halted

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of three nodes lost their folders. The runbook says to pause intake before accepting the loss, but `tpay pause` tried for 20 s and exited 3. The shards then went on with intake open, on books that lacked a payout, and a seller was paid twice.

**Cause.** A pause is a setting, which the directory must commit, and the directory is halted with the other shards. Accepting a loss pauses nothing, unlike a restore.

**Open.** No fix has been tried. A node that pauses intake once the directory is back leaves a gap, in which the other shards already serve. The likely fix is that a shard which goes on after a loss starts paused by itself, until the directory has recorded the pause. The runbook says to stop the clients meanwhile.

**Test.** `OpenOutagesTest.intakeIsPausedWhenShardsGoOnAfterALoss`, expected to fail.
