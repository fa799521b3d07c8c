# split-loads-an-impaired-node

**Found by** a model-run test of reshaping.

**How it showed.** A node that was short of disk was given replicas of new shards. With its disk quite full, no split ended.

**Cause.** Children were laid out on every live node, and a child works only once all its replicas have met.

**Fix.** Impaired nodes are passed over while enough others exist. If one has a seat of a new child and hasn't made the replica, the seat goes to another node, as a dead node's does.

**Cost.** None.

**Test.** `UnfitHostTest`.
