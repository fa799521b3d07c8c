# Changing formats under a rolling upgrade

## The problem

In 0.2.2 every file header and the handshake between nodes demanded an equal version. Raising one would have refused
every existing folder and split a half-upgraded cluster. Not raising one was worse: nothing kept a new command from
reaching an old replica, which stops on a command that it can't read. And most fixes to the money rules change what an
*old* command does, such as how a refund's tax is rounded. Two builds that apply one log then drift apart in silence.

## Options

| Option | Why it lost or won |
| --- | --- |
| Stop the cluster, migrate, start | No upgrade under load |
| A version on every command | Covers new commands. It doesn't cover state that an old image can't hold, and costs a byte and a branch on every command |
| One level for the cluster, read by `apply` | Wrong. The level arrives by gossip, so two replicas would see it change between different commands, and a replay would see only today's |
| **One level for the cluster, and one for each shard, raised by a log entry** | Chosen. The rules change between the same two commands everywhere, replay included. It costs one entry for each shard, once |

Kafka's `metadata.version` and etcd's cluster version have the first half. The second is needed here because there are many logs.

## Why two commits

The first design raised the level in one commit, once every heartbeat showed the new build. That leaves a window. A
node reports the new build, and is rolled back before the news reaches its disk. Its folder still opens in the old
build, a peer that hasn't heard either still lets it in, and that peer's log may already hold a new command.

So the first commit only makes nodes turn old builds away, and rewrites their `node` file in version 2. The second waits
until every member's heartbeat shows the first. Nothing new is sent or logged before it.

## Fitting into 0.2.2's bytes

Old nodes can't be changed, so the new fields had to go where they don't look:

- The handshake's first frame and the heartbeat both end before the old reader checks for more, so the build goes after them. A missing field means 0.2.
- The levels are two of the placement's settings, which old nodes carry without reading.
- A shard's level is a negative number in front of its image, and alone as a command. Every old image and command starts with a count or a tag.
- An old build already had a clear message for a header or a protocol from the future, so writing version 2 is all that refusing takes.

A new cluster's shards also start at the old level and are raised by their first entry. That looked wasteful, but it means
that every test of a fresh cluster crosses the step.
