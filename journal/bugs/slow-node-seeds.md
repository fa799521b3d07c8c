# slow-node-seeds

**Found by** a sweep of 2,000 seeds of `slow-node`. **Fixed.**

**How it showed.** In 2 seeds of 1,000 a node with a shared CPU still led after 10 s. In 2 more, a healthy node was impaired for its network beside a slow one.

**Cause.** The first node led the directory. An impaired leader waited for the directory to choose its successor, and that one was too slow to make the choice.
The second node's only neighbour in its zone was the slow one. So its shortest round trip was to another zone, whose distance had grown.

**Fix.** An impaired leader of the directory hands over to any healthy follower, and no shard is handed back to a node that says it is impaired. A round trip to a much slower peer counts without that peer's own delay.

**Cost.** The directory may change its leader once more.

**Test.** `SlowNodeTest`.
