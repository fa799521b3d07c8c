# Telling a cluster from its own copy

**Problem.** A drill ran on plain copies of three data folders and replaced two nodes. One real node was then started on a
drill's folder. It had the cluster's id and a higher placement version, so the healthy nodes followed it, and deleted all
50 of their copies. Without the replaced nodes it would have been quieter and no better: terms and indexes repeat in a
copy, and Raft takes equal positions for equal entries.

**Options.** These were weighed on paper, and only the last was built.

| Proof | Trouble |
| --- | --- |
| A hash chain over placements | An idle directory commits nothing, so the drill's placement is an honest descendant of the real one |
| A running hash of every log entry | The replica that is ahead needs its hash at the other's index, so it must keep them all. It also costs a pass over every batch |
| A checksum of the history's end | Misses whatever isn't finished yet, and the directory has no history. An idle drill with a higher term would still win elections |
| Each node remembers its peers' starts | A node that doesn't know a start of its own can't tell a stranger's folder from its own old disk |
| **Where each term began, and checksums of its first entries** | Chosen |

A copy that starts has to elect a leader, so it forks at the start of a term. Either the original went on in the old term
past that index, or it began a term there too, and then the first batch differs, since it holds the leader's time of day.
The samples are facts about committed entries, so a partial list is as sound as a whole one, and nothing in the log's
entries had to change. A commit pays for a few comparisons. An accepted loss needs no step of its own: the survivors commit something
else where the lost disk had its entries. A restore changes the cluster's id.

**Where it is checked.** A tag on every packet would cost the hot path, and the receiver still couldn't judge a tag from its own
future. A folder changes only while its node is down, so the node that starts holds its own traffic back until each peer has
compared. The first design held back only gossip until some peer was as new. That can deadlock a node that alone has the newest placement, so
peers that share a shard and agree are let through at once.

**Deleting.** A placement's word is no longer enough. All three seats must confirm that they have applied at least as
much of the same history. A record in the shard's own log was considered, but a replica that was replaced while it was dead never receives one.

**What failed.** A drill's folder without its `node` file was kept out, but said only that it had joined no cluster: the
check of its own standing began with the first placement, which nobody would give it (seed 4 of `wrong-folder`).

**What it can't do.** If the original has committed nothing on the shards that two nodes share since the copy was made, the copy is
simply its future. Two nodes from one drill vouch for each other. A replica keeps 1,024 samples, about 500 terms.
