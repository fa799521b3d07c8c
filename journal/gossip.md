# How decisions reach every node

**Problem.** Each node greeted the members 1, 7, 43 and 257 places ahead. All four are 1 or 5 modulo 6, so six nodes formed a
bare ring, and losing a zone cut it in two. Two nodes then honoured a revoked key and missed a pause for minutes. No
replica was rebuilt either, since the moves never reached their nodes. The simulation missed it: its zone outages ran
at 10, 100 and 1,000 nodes.

| Option | Outcome |
| --- | --- |
| Better offsets | Not enough. Whatever few peers a node has, some set of failures removes them all |
| Every node also greets a random member each tick | Not built. It converges, but a connection idles out after 10 minutes, so in a cluster of 1,000 each node would hold one to most others |
| The directory's answer to a heartbeat names its version | Chosen. It adds a few bytes to a message that is sent anyway, and a node that trails asks one of the directory's replicas |
| A node that hears no directory walks through all members, one a tick | Chosen, for that case only. Any two connected nodes meet within one walk. That is 500 s at 1,000 nodes if only those two are left, and a few ticks after the loss of a zone |

The peers that are pinged each tick are now up to six, at equal distances around a ring that is sorted by zone. That
makes them a fair sample, which [the lease on keys](settings-lease.md), [the clock](cluster-clock.md) and
[node health](node-health.md) all need. Equal distances alone split a cluster whose size is a multiple of seven into closed
groups, so news is still pushed along the old offsets too.

`GossipPeersTest` checks the graph at every size from 3 to 1,000: hops, peers a node, and convergence with no directory
after three kinds of loss. Its first model left out the push, and took over 10 ticks at 664 nodes; with it, no size
does. The `decisions` suite runs real nodes at 3 to 15.

## New addresses after a power cut

A node may change its address, but only the directory can record that, and a restarted replica of the directory waits
for both its peers, at their old addresses. So one new address after a power cut stopped the cluster for good.

An operator's command that names the new addresses was the other option. It needs a way into every node while nothing
works, and container platforms hand out new addresses with nobody watching. Instead `DirectoryLocator` corrects the
node's own copy of the placement, for the directory's three replicas only, which bounds its cost. The directory then
starts and records the rest. It uses the directory's own rule, 3 s of silence at the old address, and never goes back
while the new address answers, so two nodes of one name don't get a seat's letters in turn. Answers carry the sender's
name, because an old address may now be another member's.

## What the pings cost

`scripts/simulate.sh nodes-N --seeds 1`, idle, as 0.2.2 / with pings. The second build had other changes too.

| Nodes | 10 | 100 | 1,000 |
| --- | --- | --- | --- |
| Packets a node a second | 214 / 234 | 138 / 154 | 111 / 127 |
| Peers a node | 7 / 9 | 10 / 19 | 10 / 19 |
| Packets a second to the busiest node | 268 / 300 | 624 / 659 | 3,018 / 3,137 |
