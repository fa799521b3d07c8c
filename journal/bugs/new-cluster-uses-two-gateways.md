# new-cluster-uses-two-gateways

**Found by** a model's reading of this project's manual and journal.

**How it showed.** It was found by reading. Two nodes of a new cluster have different `--gateway` addresses, both with empty feeds. While the directory is down one calls the founder's address, and the other's claim is then recorded first. Both gateways are used.

**Cause.** A node with the founder's address called it without waiting for that to be recorded, and a later record overwrote an earlier one.

**Fix.** No node calls an address before the cluster has it on record, and the first record holds.

**Cost.** A new cluster gets ready up to a second later, and makes its first payment only after one commit of the directory.

**Since 0.7.** No node calls a gateway before [its account is bound](../stated-account.md), and the first binding holds.

**Test.** `OtherAccountTest.everyRequestButThoseForTheProfileNamesTheAccount`, and the suite `swapped-account`.
