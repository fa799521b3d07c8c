# Which gateway is this?

**Problem.** A key is safe only at the gateway that knows it. 0.2.2 compared the first row of the settlement feed with the one
on record, but only at a new address. Another account at the old address paid an open payout again. At the other extreme, an
address that was mistyped at `init` could never be corrected, since nothing settles there and so no row is ever recorded. And a
node with a wrong key passed `/readyz`, so a rolling deploy of one stopped every checkout.

**Choice.** One read of the feed's first row, at every start, answers all three. The node calls the gateway only once the row
matches. A 401 keeps it unready, and two reads with no answer count as an outage, which leaves it ready but silent. One was too
few: a lost packet would have let a wrong key through.

**Before the first row.** The options were compared by argument.

1. *Trust any address while there is no row.* Simple, but one misconfigured node could work against a second empty gateway.
2. *Refuse an unreachable gateway at `init`.* It catches the typo early, but no cluster could be founded during an outage, and
   clusters that have the typo already would stay stuck.
3. **Record the address at which the gateway first answered.** Until one has, nothing was sent, so another may take its place.

A node at the founder's address doesn't wait for that record to commit, so that the first checkout needs no directory. A node
with another address waits for three answers, a second apart, before it claims the place. The gap that remains needs two live,
empty gateways that take the same key, and a directory that is down for those seconds.

**Only the first row's id on record.** An adapter may number its operations, so the first reference counts too. A cluster of 0.3 lacks that. Release 0.4 had its nodes vote on it, which
[a shared mistake wins](bugs/first-upgraded-node-names-the-account.md). Now the gateway must show one of the books' newest captures, or an operator must confirm it.

**Wait, don't exit.** A wrong gateway used to stop the process. But an empty page can be another call's answer, and a node that
waits still votes, and recovers by itself when a proxy is put right. It fails its health check and says why.

**The price.** A node that starts while the feed can't be read makes no gateway call until it can. The simulator of `tpay up`
forgets its feed when it is killed, so those nodes alone skip the comparison.
