# restored-shard-awaits-a-needless-comparison

**Found by** the simulation, in 4 of 25 seeds of `resend`, once other changes had shifted its timing.

**How it showed.** A cluster was restored while its gateway failed seven requests in ten. One shard then refused every request for over a minute, because it had yet to compare its data with the settlement feed.

**Cause.** A restored cluster expects rows that it doesn't know, so it checks none, and a leader waives the comparison. But it did so only as it started. A doubt that came later had to wait until the whole feed was read.

**Fix.** `RollbackCheck.report` waives it whenever the cluster is recovering.

**Cost.** None, since that comparison checked no row.

**Test.** The suite `resend`, whose 25 first seeds now pass.
