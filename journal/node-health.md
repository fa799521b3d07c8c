# Nodes that are unfit to lead

**Problem.** A node with 300 MiB of disk left kept its leaders, which refused 35% of all checkouts though two nodes had room.
A node with a wrong gateway key passed `/readyz`, so a rolling deploy spread it. And `/readyz` failed on every node when any
one shard had no leader, so a balancer dropped them all.

**Choice.** One mechanism in three parts. A check reports only what its own node sees, by name. The node compares that with
the reports in its peers' answers to pings, and decides whether it is *impaired*. The directory hears the verdict in the
heartbeat, and prefers other leaders.

| Question | Options | Why |
| --- | --- | --- |
| Who decides that a node is alone? | The directory, or the node from [a sample of six](gossip.md) | The node. The waits below then survive a change of the directory's leader, and `/readyz` needs no directory |
| Who picks the next leader? | The impaired leader, as on SIGTERM, or the planner | The planner. It evens the load over the rest, keeps the leaders away, and knows all the impaired nodes, so two of them can't pass a shard back and forth. The price: with no directory, leaders stay |
| What if most nodes fail a check? | Move all leaders to the rest, or do nothing | Nothing. If two of three disks are nearly full, a healthy leader would fill them, and open work would stop too |

- A failure counts after 2 s. Shared trouble reaches nodes up to a second apart, and the first would take it for its own.
- Recovery takes 5 s, doubling to 40 s on each relapse. A check that depends on load passes as soon as the leaders have gone.
- A node with a full disk can't save the placement that takes its leaders away, and as an idle leader it never writes, so it would never lose an election. It hands over by the newest placement that it has heard.
- Making an impaired replica stand last in elections was considered. Its peers don't know to stand earlier, so two would stand at once. If it wins, it hands over after a second.

`/readyz` now asks about the node alone. A starting node still waits for its replicas and for every shard's leader, but
after 10 s not for a shard that the directory also finds leaderless, provided that some shard has a leader.
