# upgrade-makes-followers-skip-events

**Found by** a model-run test of the upgrade from 0.6.0 to 0.7.0, on real processes. **Fixed.**

**How it showed.** As the level rose, readers of the unfiltered feed lost up to 54 events for good.

**Cause.** A node asked the shards for the types of its own view of the level. The shards were ahead, passed over their events of the new types, and moved the cursor on.

**Fix.** From level 7 an unfiltered query names no types. An event that the serving build can't show then fails the page, and the cursor stays. Below that level a shard needs names, so the query names all that the build knows.
Level 7 adds no type, so nodes of 0.7.0 can't meet the bug during the upgrade from that release.

**Looked at, and right.** `after=now` reads only the histories' ends. A webhook's types are stored when it is added, and its shard's own leader filters by them. A filter that names a new type gets 503 until the node has heard of the level.

**Test.** `FeedDuringUpgradeTest`, and `EventPageTest` for a type that the node doesn't know.
