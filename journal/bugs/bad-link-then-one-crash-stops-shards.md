# bad-link-then-one-crash-stops-shards

**Found by** a model-run test of load.

**How it showed.** A node lost its link to one peer for 20 s, and then died. The two healthy nodes stopped the shards that it had led, until an operator came.

**Cause.** A leader took a follower out of the quorums on its own word. One that is out can't stand in for a survivor, and letting it would lose commits to a single old disk.

**Fix.** `RollCall`. A leader that misses a follower names it to the others, and each calls it and counts for itself. It is taken out once the leader and all who answer the leader, a majority, have called
in vain for 11 s. It is taken back on anyone's word that it has started. Safety doesn't depend on when marks are written, so this needs no new proof.

**Cost.** Two new messages, sent only while a replica is missed or there is no leader. Until every node runs 0.4 the leader still decides alone. A replica that its peers hear stays in, so one that restarts behind a bad link waits for that link, while the others serve.

**Test.** `one-failing` and `five-one-failing`, which find the planted `leader-alone-decides` and `leader-alone-readmits`. Two scripts of `absences` kept a replica out by dropping its Raft messages, and drop its answers to the roll call too.
