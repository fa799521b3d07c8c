# Reading the settlement feed after a failover

These are [speed runs](README.md#reading-older-entries) from before 0.3.

## A storm of our own making

The first run of `sale-node-down.json` at 25,000 had up to 28,000 unknown outcomes against a healthy gateway, and its audit never
ended. After the failover, shards resumed the settlement feed at different places. Each made the reader ask for 64 pages ahead,
which pushed the others' pages out of its cache, to be asked for again. The gateway thread that served them also served
payments. Twelve pages in flight (7b62019) brought the peak to 407.

The next run had two full collections: leaders kept 16 MB a shard for the dead follower. They now stop after 3 s of silence (2246d48).

## The same feed, again

One run of `sale-node-down.json` met every limit, but the gateway was still busy 70 s after the load had ended. The node that
was killed had probably been reading the settlement feed. A model of the reader, now `FeedReaderTest`, showed what the first fix had left:
shards at the feed's end took most of the twelve calls, many for pages that didn't exist yet, and shards that began 25 s behind
were still 20 s behind after 90 s. The earliest wanted page now goes first, so the groups merge and one reading serves all.
The model shows the fault and the fix. That it was this run's cause is inferred: a second run before the fix killed another node, and didn't fall behind.
