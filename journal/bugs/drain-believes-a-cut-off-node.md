# drain-believes-a-cut-off-node

**Found by** a model-run test of the core.

**How it showed.** With one node of four cut off but listed in `TPAY_URL`, `cluster drain` failed, saying that shards had no majority. Every shard had a leader.

**Cause.** A node that can't reach the directory answers with what it sees itself, and the command believed whichever node it had asked.

**Fix.** `ClusterReport.fetch` takes a minority's view only once it has asked more nodes than that minority has. And once a drain or removal is saved, a failure to follow it exits 3, not 1.

**Cost.** While most nodes really are down, the `cluster` commands ask a few times more.

**Test.** `ClusterReportTest`.
