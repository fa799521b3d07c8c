# A bound for everything

**Problem.** Two outages of 0.4.0 had one cause. A [command of 37 MB](bugs/pending-captures-stop-shard.md) outgrew the 32 MiB that a peer takes, and stopped its shard for good. An [unreadable feed](bugs/one-feed-down-kills-nodes.md)
ran leaders out of memory. The simulation could see neither: its wires had no limit, and nothing looked at a node's memory.

## What is sent

| Option | Outcome |
| --- | --- |
| Send large messages in pieces | Not built. Over one TCP connection that is only a larger frame. On 0.4.0 with all nodes up, such a command still held its shard for seconds |
| Halt the replica whose leader proposes too much | Not built. Each successor would propose the same, so a fault of a background job would stop payments |
| Bound each maker, and leave out what is over the limit all the same, with an error | Chosen. Commands are idempotent and may be lost, so this harms only the job that made it. The error fails any simulation |

A command has 8 MiB, an answer 24 MiB, and an append stops at 16 MiB. Before, an append always had room for 32 entries, however large.

A shard that 0.4.0 left stuck has the large entry in one log, and that log wins every election. Dropping the entry isn't safe, since a replica can't know that it never committed. So nodes take frames of up to 256 MiB, though they make none over 32.
A model-run test stuck a shard on 0.4.0 with one node of three down, and started the other two on this build. Its 20 sampled orders then read `completed`.

## What is held

The suite `long-outages` takes one thing down for almost ten minutes under steady orders, and walks all that the nodes' objects refer to. It sums the bytes by the field that holds them.

The first idea was to compare a node's total at two times. Buffers that fill and empty moved that by 800 KB of 5 MB with no fault at all, and hid a leak of 45 KB a minute.
So it compares each field's least late size with its greatest early size. That found three things which reading the code had not:

| Outage | What grew | Fix |
| --- | --- | --- |
| A follower's log hangs | Its answers to heartbeats waited for the sync, at 45 KB a minute for three shards | Raft may lose messages, so only 256 wait |
| The log is written, but the shards' files hang | Blocks of the history, as fast as orders came: from 5 to 14 MB in this small run | While a shard's worker is far behind, the log pauses. The rules for a slow disk then apply |
| A follower's log hangs | The buffers kept for packets, each as large as the largest it had held: from 1.9 to 5.1 MB | Large ones aren't kept |

**What it can't see.** It misses a field that grows by under about 10 KB a minute, and state that only a timer refers to. It leaves out a gateway that refuses only captures: admission then lets about 20 orders a minute through, which are real open work and are far from their cap of 100,000 when the run ends.

## Hard caps

| What | Cap |
| --- | --- |
| Open calls from a node to each gateway | 250,000 for checkouts, half of that for payouts, and three quarters for other work |
| Open checkouts in a shard's memory | 100,000. Holds can still be captured and canceled |
| Expired checkouts in a shard's memory | 10,000 holds that wait for their turn to be voided, and 50,000 checkouts whose void or last read the gateway hasn't ended. Later holds of that shard then wait. Challenges go on up to 80,000 in all |
| Outbox entries on a shard | 20,000 |
| Requests that one event loop has sent to leaders | 50,000 |
| Writes and reads that wait at a leader | 64 batches, and 50,000 |
| One command or query between nodes; one answer | 8 MiB; 24 MiB. No request of the API comes near them |
| A shard's history that waits for the disk | About 32 MiB. Beyond it the node saves nothing more until the disk has caught up |
| The wait for an archive's store | 2 s. Beyond it every write is refused, repeats too |
| Free disk | 512 MiB, on the shard's leader and on a majority of its replicas, and for a checkout or refund of each ledger shard's. One that is out counts as having none. Holds can still be captured and canceled |
