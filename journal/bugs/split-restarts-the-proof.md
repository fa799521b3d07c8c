# split-restarts-the-proof

**Found by** a model-run test of reshaping.

**How it showed.** Refunds got a stored 500, and 28 s later the shards were split. Those that went to a child ended 65 to 68 s after the last fault.

**Cause.** A split handed the child none of the saved proofs, and to both sides it looked like a crash, so no briefing counted.

**Fix.** The parent's `SpoiledKeys` go with the handover. The leader also briefs both sides: a split stands in for the log entry that tells a briefing's receiver that nobody led in between, and the parent passes the notes on to the child only after its own split has committed.

**Cost.** The handover is a little longer, from the feature level of 0.4.

**Test.** `GivenUpCallsTest.theProofAfterAStoredErrorGoesOnAcrossASplit`.
