# A slow read of a challenge made a command read a checkout that may have left the disk

**Found by** seed 1 of the suite `take-over-failover`.

**How it showed.** A shopper's challenge was being read when the checkout was canceled. The read timed out 18 seconds after the checkout's end, and the leader proposed to look again later. Under a disk budget, that command could have made the shard wait for the store.

**Cause.** The leader proposed it without asking whether the checkout was still open.

**Fix.** It is proposed only for a checkout that is in memory.

**Test.** That seed, through `DeclaredReads`.
