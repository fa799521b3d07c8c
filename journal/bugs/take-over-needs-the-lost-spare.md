# take-over-needs-the-lost-spare

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** The spare store was lost with the nodes, while one of the last uploads of history had overtaken another. `restore --take-over` sealed the archive, and then failed on the spare, each time.

**Cause.** After the seal, the restore worked out how much history the new archive could inherit. It took the gap for a loss and asked the spare, although the log had those records.

**Fix.** The new archive inherits what the restore evicted, and from there whatever the archive's own store has without a gap. The new nodes upload the rest from their disks. That step no longer asks the spare at all. Working the ends out before the seal was suggested, but a running cluster moves them until it is sealed.

**Cost.** After a gap that the spare filled, the new cluster uploads all later history that its nodes have.

**Test.** `EitherStoreTest.aGapAmongTheLastUploadsNeedsNoSpare`.
