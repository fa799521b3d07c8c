# lost-and-found-stops-a-node

**Found by** a model-run test of leads from reading the code.

**How it showed.** With `log/` or `shards/` on a volume of its own, the node exited at start with `For input string: "lost+found"`.

**Cause.** Every name in those folders was read as a number.

**Fix.** Names that aren't numbers are left alone.

**Cost.** None.

**Test.** `StrayFilesTest`.
