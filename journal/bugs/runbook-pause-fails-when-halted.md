# runbook-pause-fails-when-halted

**Found by** a model-run test of the operator's tools.

**How it showed.** Two of three nodes lost their folders. The runbook says to pause intake before accepting the loss, but `tpay pause` tried for 20 s and exited 3. The shards then went on with intake open, on books that lacked a payout, and a seller was paid twice.

**Cause.** A pause is a setting, which the directory must commit, and the directory is halted with the other shards. Accepting a loss pauses nothing, unlike a restore.

**Fix.** A replica that can start only on an accepted loss stays halted until its node has had the directory pause all intake, and has told the other nodes (`LossPause`). The directory itself goes on at once, and asks for the same pause.
So the pause is on disk before any shard serves, and a crash in between only halts the shard again. It is an operator's pause, so it needs no new message or format, and `tpay resume` lifts it.

The first idea was a pause in each shard's own log. That needs a new command and a way to lift it, and leaves the shards that lost nothing open.

The pause rests on the directory, which may be among the losses. One that had lost every copy stopped its nodes at its first command, and one that went back gave out versions that the nodes had already seen, and so ignored.
Its leader now first takes back the newest placement that its node has.

**Cost.** After an accepted loss an operator must resume intake, and no shard goes on while the directory is down.

**Test.** `AcceptedLossTest`, the suite `double-loss`, and `DamagedDataIT`.
