# gateways-at-one-host-swap-unnoticed

**Found by** a model-run test of several gateways.

**How it showed.** Two gateways were behind one proxy, as `/a` and `/b`, and had holds but no settled row. The nodes restarted with the list in the other order and got ready. Each hold was then captured at the gateway that didn't have it.

**Cause.** A gateway's address was its host and port alone, so the two lists were equal.

**Fix.** The address has its path. An address on record that has none, as release 0.4 wrote it, stands for any path, and is never rewritten, since nodes of 0.4 compare it too.

A cluster that 0.4 founded has no paths on record, so there each gateway must [show one of its holds](wrong-account-passes-identity.md). Release 0.4 can't list those, so during an upgrade from it nodes ask once all have been upgraded.

**Since 0.7.** A gateway at another place also states another [account](../stated-account.md).

**Test.** `KeySafetyTest.gatewaysAtOneHostDifferByTheirPaths`, and `BindingUpgradeTest.whereNothingHasSettledTheAddressMustBeTheSame`.
