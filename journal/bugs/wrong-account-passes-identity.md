# wrong-account-passes-identity

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A cluster has holds or pending payouts at a gateway, and nothing has settled there. Its address is then pointed at another account. The nodes take that for the gateway, and repeat their open calls at it. One account can also be added under two names.

**Cause.** An account is known by the first rows of its settlement feed. Until it has any, the address stands in.

**The fix of 0.5 and 0.6.** Whenever the feed's first rows can't tell accounts apart, the gateway must show one of the books' own operations by its id. With no row on record, a starting node asks the shards for an open hold there (`OpenHolds`).
If the first hundred rows have no reference, it asks for a capture, and else a hold. A gateway whose first reference is an earlier gateway's too turns unhealthy.

We first meant to keep the first answered operation in the settings. A cluster from before would have none, and [the first upgraded node would name the account](first-upgraded-node-names-the-account.md).

**Before any hold is known.** A capture counts too, in case its row isn't on record yet. A call that was never answered may have made nothing, so its absence alone proves nothing. It must be found by the search if there is any cause for doubt:

- The key comes from the node's environment, and some node has had another.
- The feed's first reference isn't the cluster's. With no row on record, such a feed is refused even if nothing is open.
- The call is a payout and the feed is empty, since a second payout can't be taken back.

`--confirm-gateway` overrules each. A key that replaces a revoked one through the API was taken unchecked, and must now show a known hold.

Our first version also barred the feed in those cases, and counted keys that the API had checked. A model-run test showed that one lost call and a restart of all nodes then stopped the whole cluster, which waits for every feed. An empty feed may now be read.

**Cost.** Until something has settled at a gateway, a starting node calls it only once all shards have answered. In the three cases above, the right account can need `--confirm-gateway` too.

**What that left open.** The address and the key are the same, both feeds are empty, and no authorization has ever been answered. One whose answer was lost then stays on its card at the first account, until it lapses. Nothing is charged twice.
The second account answers every request as the first would if the request had been lost. Refusing both would end the bug, but then a crash beside a cluster's first lost request would leave its checkout open until an operator came, and every checkout must end within a minute of a fault.
A marking operation would tell them apart, but the protocol has none that is sure to be harmless.

**Since 0.7.** Fixed by [the stated account](../stated-account.md). The gateway names its account before the first call, so the two histories differ.

**Test.** `OtherAccountTest.anUnusedAccountBehindTheSameAddressAndKeyIsRefused`, and the suite `swapped-account`.
