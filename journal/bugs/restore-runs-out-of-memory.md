# restore-runs-out-of-memory

**Found by** `scripts/drill.sh take-over 10000` with `WORKLOAD=workloads/marketplace.json` and `WARM_S=165`, on SeaweedFS. It is **fixed**.

**How it showed.** After about 1.3 million checkouts, `tpay restore --take-over` ended with an `OutOfMemoryError` in its first replay. That is before the seal, so nothing was changed.

**Cause.** The launcher gave `restore` what it gives any small command: a heap of 512 MB, and only the quick compiler. But a restore holds all shards' states at once, and reads up to 384 log objects ahead. Earlier drills had a healthy gateway and a lower rate.

**Fix.** It may take 60% of the machine's memory, and has the full compiler and a parallel collector.

**Afterwards** the drill ran once at 7,000 a second with `WARM_S=320`, on nodes of three cores and a busy machine. With 2.17 million checkouts, the folders were restored 71 s after the kill, and the cluster was promoted after 98 s.
That run proves no more: a time limit cut its audit short. The cold nodes also accepted only 1,300 to 3,100 a second of their clients' backlog in the minute after, which hasn't been traced.
