# split-outgrows-the-evicted-cache

**Found by** the suite `split-holds`, with eviction on and a cache of 32 pages. **Fixed.** It wasn't seen with the product's 16 MiB.

**How it showed.** A split was still filling its new shard 60 s after the heal.

**Cause.** The parent began a piece of history again at each miss. A piece that needed more pages than the cache keeps never ended.

**Fix.** A miss ends the piece, unless it is of the first record. So a split needs one fetch at a time.

**Test.** `HistoryPieceTest`.
