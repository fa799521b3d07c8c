# damaged-logs-halt-needlessly

**Found by** a model's reading of this project's manual and journal.

**How it showed.** The logs of most of a shard's replicas have holes, in different places. Every entry survives somewhere, yet the shard halts. Nothing is lost in silence, and the damaged files are kept.

**Cause.** A replica kept its log only up to its first hole, and [dropped what was behind it](../repair.md). No one log then reached as far as the others had.

**Fix.** Recovery keeps the entries behind a hole in memory, each under the position of the one before. A halted replica appends whichever follows its own last, from its own disk or a peer's (`LogSplicer`).
The halt ends by the old rule: some log must reach as far as the damaged ones did. So a chain into overwritten entries, which a hole can hide, ends nothing.

The first design had a replica copy a peer's state with no leader, since a peer drops what it has applied. That isn't needed. The longest log lacks only entries that are behind a hole everywhere, and the others catch up from it as usual.

**Cost.** Two more messages between replicas, from the level of 0.4 on. A log is mended at 10 MB a second. A checkpoint that a halted replica saves leaves those entries out, so after a further restart they are only in the files that were kept.

**Test.** `LostLogTest`, and `damaged-logs` with the planted `any-splice-covers`. Of that suite's first 200 seeds, 83 halted before and 23 do now.
