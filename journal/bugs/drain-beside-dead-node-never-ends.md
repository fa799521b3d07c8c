# drain-beside-dead-node-never-ends

**Found by** a model-run test of leads from reading the code.

**How it showed.** With one node of four dead, a drain of another was accepted, and waited for ever with no word of why.

**Cause.** The check for enough hosts counted dead members.

**Fix.** The directory's leader, which alone knows who is alive, refuses to drain or remove a running node if too few running ones would be left, and names the dead. If a node dies later, the waiting command names it.

**Cost.** None.

**Test.** `UnfitHostTest.aDrainThatLeavesTooFewRunningNodesIsRefused`.
