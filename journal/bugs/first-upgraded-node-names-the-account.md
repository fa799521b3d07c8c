# first-upgraded-node-names-the-account

**Found by** a model's reading of `GatewayIdentity`. It was never run on the old code.

**How it would show.** A cluster of 0.3.0 knows its gateway only by the first row's id. The first node to be upgraded was given another account, whose adapter numbers its operations alike. It put that account's first reference on record. From then on it passed for right, and each node with the right account was refused.

**Cause.** Any node that matched the id recorded the reference.

**Fix.** `FirstReference`: each node notes what it sees, and the record takes most of the nodes, or three. While two nodes disagree and there is no record, neither calls the gateway, and both say why.

**What stays as in 0.3.0.** Until a second node is upgraded, the first is checked by the id alone. If most nodes are given the wrong account, that goes on record. Checking an old operation of the books at the gateway would catch both.
It wasn't built, since a provider that has archived that operation would then stop every node in an upgrade.
The feed is never archived, but 0.3.0 stored nothing of its rows except the first id and a count. Asking for a row with the cluster's name among the first fails both ways: the right account may begin with an earlier system's rows, and the wrong one may serve a cluster of the same name.
With nothing on record that the two accounts don't share, any rule that refuses the wrong one also refuses some right one.

**Cost.** Up to a few more settings for each gateway. One wrong node also stops the calls of one right node, until it is put right or a third is upgraded.

**Test.** `GatewayIdentityTest.theFirstNodeOfAnUpgradeDoesNotDecideAloneWhichAccountIsTheClusters`. `anotherAccountIsRefusedWhileNoUpgradedNodeHasTheRightOne` shows what stays, and is expected to fail.
