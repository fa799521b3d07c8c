# colliding-key-evicts-an-open-hold

**Found by** the suite `colliding-ids` with eviction on, in 2 of 8 seeds. **Fixed.**

**How it showed.** A replica stopped for a repair, because a command read a record that had left its disk.

**Cause.** A parked hold may be evicted once a later record hides it. That was judged by the key's hash alone, so another id with the same hash hid an open hold. The suite keeps 5 bits of the hash, and the product 80.

**Fix.** The later record's key is read and compared. That costs one local read for each such hold that is evicted.

**Test.** The suite `tiered-colliding-ids`.
