# large-open-orders-exhaust-the-heap

**Found by** a model-run test of the stated limits.

**How it showed.** Three default nodes took orders of 50 legs with ten funding sources each, whose captures stayed pending. At about 15,500 open orders they exited with `OutOfMemoryError`, and again after each restart. The stated limit was 100,000 on each of six shards.

**Cause.** The caps counted checkouts and entries, whatever their size, and knew nothing of any node's heap. The open checkouts lay in one array that doubled, and each checkpoint copied the whole shard five times. An order that wasn't packed also kept its decoded legs, which took twice as much again as its bytes.

**Fix.** A shard admits work while [the most that its open sagas can take](../memory-in-bytes.md) fits a share of the smallest heap among its nodes. Images share the shard's blocks and go to the disk a stretch at a time. The same load is now refused at 6,438 orders.

**Cost.** About 0.5 µs for each checkout on each replica. One message to each peer every 30 s. No stored format changed.

**Test.** The simulation's `full-heap` suite measures the objects that open checkouts hold while the ledger is down, and finds five planted bugs. `PackedMapTest`, `PiecesTest` and `LazyApplierTest.aLargeImageIsLoadedOffTheReactor` cover the images.
