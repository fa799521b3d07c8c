# first-upgraded-node-names-the-account

**Found by** a model's reading of `GatewayIdentity`. It was never run on the old code.

**How it would show.** A cluster of 0.3.0 knows its gateway only by the first row's id. The first node to be upgraded was given another account, whose adapter numbers its operations alike. It put that account's first reference on record. From then on it passed for right, and each node with the right account was refused.

**Cause.** Any node that matched the id recorded the reference.

**A fix that failed.** Release 0.4 had the nodes vote. The first node was then still checked by the id alone, and a majority with the wrong account won. Nodes that share a mistake in their settings are no witnesses for each other.

**Fix.** The books know what no other account has. While no reference is on record, a node finds one of the newest sales at that gateway in the ledger's journal (`JournalCaptures`), and reads its capture there by id.
Only if the gateway shows it, with the same reference, does the node make calls and put the first reference on record. The votes are gone.

The earlier objection was that a provider may have archived the operation. The newest is the last to go, and for that case the node's fault gives a name for `--confirm-gateway`. The name is a hash of what the node saw, so a flag that is left in place confirms no other account.

**What stays.** If the books have no sale at that gateway, the first id is all that is checked, and nothing goes on record until they have one.

**Cost.** Until the reference is on record, which happens once, a node that starts makes no gateway call while a ledger shard that it must read has no leader.

**Since 0.7.** The same check decides which [account is bound](../stated-account.md), and `--confirm-gateway` is gone.

**Test.** `BindingUpgradeTest.anotherAccountIsNotBound` and `JournalCapturesTest`. On 0.5, a model-run test restarted a real cluster of 0.3.0 with all three nodes at an account with the same first id: all stayed unready and paid nothing, and they served again at the right one.
