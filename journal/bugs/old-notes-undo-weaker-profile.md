# old-notes-undo-weaker-profile

**Found by** a model's reading of the fix of [restart-undoes-weaker-profile](restart-undoes-weaker-profile.md), and shown by a unit test.

**How it showed.** Every node had once been restarted with a stronger profile, or a longer lifetime of keys. Later one was given a weaker one. When that node was removed, or started with its old file, the stronger one came back at once. A refund in doubt could then get a new key too soon.

**Cause.** A node's note that it had restarted with a term counted for ever, also after a weakening. And the term and the note were two unconditional writes, so a node with an old view could overwrite a weakening.

**Fix.** A weakening removes the other notes, and the removal of a node removes those that promise more than its own. A node writes its note once for each start. From level `V0_4` the changes are one write, which takes effect only if the term and the notes are as they were read.

**Cost.** Nodes that were restarted with a stronger term before a weakening must be restarted again.

**Test.** `SharedTermTest.restartsFromBeforeAWeakeningDoNotUndoIt` and `norDoThoseFromBeforeTheLossOfItsNode`.
