# verify-fails-while-a-replica-moves

**Found by** a model-run test of the operator's tools.

**How it showed.** Verifications of sound books failed during a drain, saying that a replica didn't answer.

**Cause.** A verification took each seat's node once, and any silence for a fault. A seat's new node is silent until it has loaded, and its old one once it has deleted its copy.

**Fix.** If the seat has changed hands, the replica is asked for again at its present node, for up to a minute.

**Cost.** None.

**Test.** `VerifyDuringMoveTest`.
