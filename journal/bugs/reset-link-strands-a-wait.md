# reset-link-strands-a-wait

**Found by** a model-run test under faults.

**How it showed.** After connections between nodes were reset, a few of 1,400 waits took their whole 8 s, though their
checkouts had completed at once.

**Cause.** The answer was dropped with its connection. A held read is expected to be silent, so nothing sent it again.

**Fix.** Half a second after a connection closes, the router sends that peer's waits again.

**Cost.** The leader may hold two copies of such a wait.

**Test.** `LeaderChangeTest.aWaitWhoseAnswerIsLostWithAConnectionEndsSoon`.
