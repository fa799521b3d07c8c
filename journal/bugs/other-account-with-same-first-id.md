# other-account-with-same-first-id

**Found by** a model-run test of the clients.

**How it showed.** An adapter numbered its operations, so two accounts' feeds both began with `ca_2`. The nodes were restarted at the wrong one, got ready, and paid a payout there too.

**Cause.** The gateway was known by the id in its feed's first row alone.

**Fix.** The cluster also records the first row that has a reference, which holds the name of the cluster that made it. The id stays as it was, so old records and positions in the feed still hold, and a cluster gets the new record at its first start.
The row's time would tell even two first bank transfers apart, but an adapter that renders it a little differently each time would lock every node out.

**Cost.** A node reads 100 rows at its start, where it read one. Two accounts are still taken for one if their first ids are the same and neither has a reference in its first 100 rows.

**Since 0.7.** Only a cluster from an earlier release compares rows, to [bind its account](../stated-account.md).

**Test.** `BindingUpgradeTest.anotherAccountIsNotBound`.
