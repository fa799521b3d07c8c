# new-order-hides-the-holds

**Found by** a model-run test of a fix, on real processes.

**How it showed.** Nodes accepted [another account](wrong-account-passes-identity.md) if orders had come in while the adapter was down.

**Cause.** A shard named one open checkout, and looked at its parked holds only if it had no other. An unanswered order has no hold to show.

**Fix.** A parked hold takes its place too.

**Since 0.7.** Only a cluster from an earlier release looks for a hold, to [bind its account](../stated-account.md).

**Test.** `BindingUpgradeTest.whereNothingHasSettledItMustShowAnOpenHold`.
