# restore-runs-out-of-memory

**Found by** `scripts/drill.sh take-over 10000` with `WORKLOAD=workloads/marketplace.json` and `WARM_S=165`, on SeaweedFS. It is **fixed**.

**How it showed.** After about 1.3 million checkouts, `tpay restore --take-over` ended with an `OutOfMemoryError` in its first replay. That is before the seal, so nothing was changed.

**Cause.** The launcher gave `restore` what it gives any small command: a heap of 512 MB, and only the quick compiler. But a restore holds all shards' states at once, and reads up to 384 log objects ahead. Earlier drills had a healthy gateway and a lower rate.

**Fix.** It may take 60% of the machine's memory, and has the full compiler and a parallel collector.

**Afterwards** the drill restored [2.17 million checkouts](../restoring-the-archive.md) in three runs.
