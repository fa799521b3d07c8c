# damaged-logs-halt-needlessly

**Found by** a model's reading of this project's manual and journal. **Open.**

**How it shows.** The logs of most of a shard's replicas have holes, in different places. Every entry survives somewhere, yet the shard halts. Nothing is lost in silence, and the damaged files are kept.

**Cause.** A replica keeps its log only up to its first hole, and [drops what is behind it](../repair.md). No one log then reaches as far as the others did.

**What a fix needs.** It was designed, and not built for lack of time. Recovery would keep the entries behind a hole, each with the term of the one before, which the log has. A halted replica would ask its peers for the entry
that follows its own last, from their logs or from behind their holes, and append it if the terms chain. Two things make that more than plumbing. A peer has dropped what it has applied, so the replica must copy a state first, with no leader.
And a hole can hide a truncation, so a chain may lead into entries that were overwritten; it may count only if it ends at the position that the summary has.

**Test.** `OpenOutagesTest.logsWithHolesInDifferentPlacesRepairEachOther` is expected to fail.
