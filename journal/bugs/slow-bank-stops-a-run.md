# slow-bank-stops-a-run

**Found by** a model's reading of the code.

**How it showed.** A bank kept payouts pending. A run started 24,000, or a ledger shard's share of them, and then none until the bank had decided. At three days each time, 600,000 sellers would take 75 days.

**Cause.** That window was [sized for calls of half a second](../payout-runs.md#pace), and counted every pending payout.

**Fix.** It leaves out payouts that are with the bank, which the gateway has three times called pending. The shard's state has that mark from the level of 0.6, so a new leader counts alike.
Memory is still bounded: payouts may take half of a node's open calls, as those of clients always could. That is 125,000 on each node that leads ledger shards, so it grows with the cluster.

**Cost.** Beside a slow bank a run keeps more calls open, and polls more of them. It starts 24,000 in about six seconds, which is how long the mark takes.

**Test.** `SlowBankRunTest`.
