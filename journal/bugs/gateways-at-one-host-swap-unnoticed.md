# gateways-at-one-host-swap-unnoticed

**Found by** a model-run test of several gateways.

**How it showed.** Two gateways were behind one proxy, as `/a` and `/b`, and had holds but no settled row. The nodes restarted with the list in the other order and got ready. Each hold was then captured at the gateway that didn't have it.

**Cause.** A gateway's address was its host and port alone, so the two lists were equal.

**Fix.** The address has its path. An address on record that has none, as release 0.4 wrote it, stands for any path, and is never rewritten, since nodes of 0.4 compare it too.

**What stays.** A cluster that 0.4 founded has no paths on record. There a swap shows only once either gateway has a settled row. Recording the paths that the first upgraded node has would repeat [an earlier mistake](first-upgraded-node-names-the-account.md).

**Test.** `KeySafetyTest.gatewaysAtOneHostDifferByTheirPaths`, `GatewayIdentityTest.anotherPathIsAnotherAddressUnlessNoneIsOnRecord`. `andAlsoIfNoneIsOnRecord` shows what stays, and is expected to fail.
