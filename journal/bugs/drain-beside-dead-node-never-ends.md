# drain-beside-dead-node-never-ends

**Found by** a model-run test of leads from reading the code.

**How it showed.** With one node of four dead, a drain of another was accepted, and waited for ever with no word of why.

**Cause.** The check for enough hosts counted dead members.

**Fix.** The directory's leader, which alone knows who is alive, refuses to drain or remove a running node if too few running ones would be left, and names the dead. If a node dies later, the waiting command names it.

At first 3 s of silence counted as dead, so a restart or a pause refused a drain. It now takes the 60 s after which replicas are rebuilt.

**Cost.** A drain that begins within 60 s of a death is accepted, and waits.

**Test.** `UnfitHostTest.aDrainThatLeavesTooFewRunningNodesIsRefused` demands the refusal after 60.5 s, which is those 60 s and a heartbeat. `aDrainBesideARestartIsAcceptedAndEnds` demands none after 59 s.
