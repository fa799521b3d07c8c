# files-slow-a-distant-copy

**Found by** the suite `slow-follower`. **Fixed** before any release.

**How it showed.** At a distance of 100 ms, a follower took 13 s to copy 130 KB of history. Its shard committed nothing meanwhile, since the third replica was dead.

**Cause.** It fetched the history as sealed segments, with a round trip for each and three more for lists. The simulation's segments are tiny, which made that worse than it is with 4 MiB.

**Fix.** From a distant peer, the first 4 MiB come as records.

**Test.** `slow-follower`.
