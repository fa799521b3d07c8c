# two-stopping-nodes-swap-shards

**Found by** a model-run test of the fixes to the cluster.

**How it showed.** Two nodes of five, with five replicas, got SIGTERM together. Each still led shards when it exited 7 s later, and some checkouts took as long.

**Cause.** A stopping leader took the first peer that kept up, though that one had said that it was stopping too. So two of them passed a shard back and forth.

**Fix.** It takes a peer that has said so only if no other keeps up.

**Cost.** None.

**Test.** `StoppingNodesTest`.
