# removed-node-rejoins

**Found by** a model-run test of the manual. **Fixed.**

**How it showed.** A node was killed and removed "for good". Started on its old folder, it joined again and led nine of ten shards.

**Cause.** The directory forgets a removed node, and a node remembered only within one run that it had been a member.

**Fix.** The folder remembers it, in `was-member`. A list of removed names in the directory would grow for ever, and would bar a new machine with an old name.

**Test.** The `removed-nodes` suite, with the planted bug `removed-folder-rejoins`.
