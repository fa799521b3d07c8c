# The loss of a region

**The problem.** Five replicas in three zones already outlasted one of them. But the planner's model showed two costs. With 49 shards led from the lost zone, the leaders scattered over both others, 33 and 16, so a third of
the traffic took an extra trip whichever region the clients moved to. And after 60 s all 85 to 98 of its replicas were rebuilt, with their whole history, partly between regions.

## Where the leaders go

| Option | Result |
| --- | --- |
| A list of zones, and a silent node keeps its shards until it is dead, as before | The second choice takes over only after 60 s. It is the planted bug `silent-zone-keeps-the-lead` |
| **A list, and a silent node counts as outside it** | The directory prefers the second zone after 3 s of silence. On real processes under load, all leaders were there 17 s after the kill |
| Order each shard's succession by zone, so that the first election lands in the second choice | Not built. It would save one hand-over a shard, but the succession is computed from the shard alone, on the path of elections, and no write waits for that hand-over |

The setting was one zone's name, and is now one name a line. An older node would read a list as a zone that nobody is in, so a list waits for the new feature level.

## When to rebuild

| Option | Result |
| --- | --- |
| At 60 s, as for one node | With a real order's history, an hour of the sale is about 110 GB a replica, copied while the cluster is a third short. It is all moved again when the region returns |
| Report the zone's nodes as silent in place of dead | Not built. A silent node keeps its preferred shards, so leaders would stay uneven for half an hour, and a drain would count those nodes as running |
| **They are dead, but their replicas stay for 30 minutes** | Only the planner's reason to move changes. Removing a node ends its wait |
| Never, without an operator | A shard with two replicas there would have no margin for as long as nobody looks |

The half hour is a judgement, not a measurement: long enough for most losses of power or network, and short against the life of the disks that are left.
At first every cluster waited (3417cd6f). That was wrong for nearby zones, where a copy is cheap: a model-run test with three replicas in three zones had 25 shards with no margin three minutes after the outage.
The wait now needs `leader-zone`, which is how an operator says that the zones are far apart. Five replicas are no such sign, since they are the default from five nodes on.

The plain rule, "no node of the zone is alive", fails as the zone returns: its first node ends the wait, and the others have long counted as dead. They now get 60 s from then. The planted bug
`zone-returns-with-its-first-node` shows it on the first seed. A zone of one node is left out, since nothing then tells a zone's outage from a lost disk. A new child of a split has nothing to copy, and moves at once.

Not done: two replicas in the leading zone for every shard. A majority of five needs another region in any case, so it wouldn't shorten a commit.

## Measured

`scripts/drill.sh region 1000` runs six one-core nodes in three zones on one machine, under an audited sale of 1,000 checkouts a second, and kills the leading zone for 90 s.
In one run the slowest write took 718 ms, no checkout was refused, the leaders were in the second zone after 17 s, and no replica was rebuilt.
That drill has no distance between zones. `scripts/simulate.sh regions` has round trips of 10 to 70 ms, and there the slowest write in 24 seeds took under 2 s.
