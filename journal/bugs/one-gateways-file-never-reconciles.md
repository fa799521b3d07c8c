# one-gateways-file-never-reconciles

**Found by** a model-run test on real processes.

**How it shows.** With two gateways, either provider's true settlement file was said to lack all the other's operations.

**Cause.** An entry didn't show its gateway, and the command took one file.

**Fix.** Entries, breaks and late facts name their gateway. `reconcile` takes `--gateway`, and several files.

**Test.** `GatewaysIT`.
