# full-disk-node-misses-a-split

**Found by** a model-run test of reshaping.

**How it showed.** A node with a full disk listed only some of the open breaks after a split, and `reconcile` through it exited 0.

**Cause.** Requests went by the newest placement that the node had saved, and it could save none. So it never asked the new shard. It also knew no newer key to revoke.

**Fix.** The API, the router and webhook delivery go by `View.newest`, the newest placement that was heard. Seats and the feature level still follow only a saved one. A node that has heard nothing is [refused by the parent](split-hides-open-breaks.md).

**Cost.** None.

**Test.** The suites `split-lists` and `split-unheard`, with the planted bug `routed-by-saved`.
