# restart-undoes-weaker-profile

**Found by** a model-run test of the sagas.

**How it showed.** One node was restarted with `promises_bounds` false. Another later crashed, and started with its old file. Refunds that stored a 500 and were made late then went out twice.

**Cause.** Each node stored its own profile as the cluster's when it started, so the last to start won. A call also kept the profile that it began with, and a briefing could hand a dead key to a leader that had no bounds.

**Fix.** `SharedTerm`: any node weakens the cluster's profile, and a node that starts with another one notes its own. A stronger one holds only when every member has such a note. Going by the weakest of the present members alone was simpler, but removing
the one node that had been told would have undone it. `CallSafety.goBy` applies a weaker profile to proofs under way, and bounds are asked for at the moment of the verdict.

Its notes had [a bug of their own](old-notes-undo-weaker-profile.md).

**Cost.** One setting for each node that has restarted with another profile. A node of 0.3.0 still overwrites the profile when it starts, and a newer one mends that within seconds.

**Test.** `SharedTermTest`, and `AbsenceTest.aWeakerProfileHoldsForAProofThatIsUnderWayAndOutlastsAnotherNodesRestart`.
