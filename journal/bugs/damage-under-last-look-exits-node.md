# damage-under-last-look-exits-node

**Found by** a model-run test of leads from reading the code.

**How it showed.** A record was damaged while the last read of its challenge was out. The answer stopped the node, though its peers had the record.

**Cause.** The callback read the history outside the replica's guard.

**Fix.** As for [late-read-kills-node-after-move](late-read-kills-node-after-move.md).

**Cost.** None.

**Test.** The suite `late-look`.
