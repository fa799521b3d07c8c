# drill-never-reads-the-spare

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** A drill took a lost segment from the spare and exited 0. On its nodes, the orders in that segment got 503.

**Cause.** Nodes read the spare only where they would write to it, and a drill has no archive of its own, and so no such place.

**Fix.** A reader asks the spare that the settings name, under every ancestor's id. See [ancestry](../ancestry.md).

**Cost.** None.

**Test.** `EitherStoreTest.aDrillsNodesReadTheSpare`.
