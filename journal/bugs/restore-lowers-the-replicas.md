# restore-lowers-the-replicas

**Found by** a model's reading of the code.

**How it showed.** A cluster with five replicas was restored on three nodes, and had three for good. Nothing said so. A backup's restore also took nodes that share an address.

**Cause.** The layout fell back by itself, and only an archive's restore checked the nodes.

**Fix.** Both kinds check them first. Fewer replicas need `--three-replicas`.

**Test.** `RestoreTest.fiveReplicasBecomeThreeOnlyIfThatIsAccepted` and `nodesWithOneAddressAreRefused`.
