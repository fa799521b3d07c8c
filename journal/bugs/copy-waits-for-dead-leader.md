# copy-waits-for-dead-leader

**Found by** the suite `stale-leader`, in 1 seed of 2,000.

**How it showed.** A shard elected a new leader within 600 ms, and then committed nothing. A write got 504 after 4 s.

**Cause.** The third replica was copying the shard from the old leader when that was lost. The new leader needed it for a majority, and told it to copy. But a replica runs one copy at a time, and a fetch fails only after 4 s.

**Fix.** A replica ends a copy whose source has been silent for 700 ms, if another replica leads and tells it to copy. It keeps the history that it has written. Ending every copy at a change of leader would be simpler, but would throw a large image away at each planned hand-over.

**Test.** `LeaderChangeTest`. All ten seeds got 504, and the write must now succeed within 2 s.
