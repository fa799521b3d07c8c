# smaller-heap-ends-a-gateways-own-room

**Found by** a model's reading of the code, and then shown by a unit test. It wasn't run on real processes.

**How it showed.** One gateway is down, and its checkouts fill their share. Other shards then split, so this one's part of the heap shrinks. The healthy gateway's orders now got 429 too.

**Cause.** All gateways lost their own parts once a shard was beyond its last limit. That stops checkouts which fail over from freeing a part without end, but it also struck a shard whose limit had fallen.

**Fix.** A leader notes what the shard has when its term begins or its heap shrinks, and lowers that note as the sagas end. The parts hold on top of it.

**Cost.** Such a shard can take the other gateways' parts beyond what it has, which is 4% of its heap with two gateways and under 9% with any number.

**Test.** `MemoryRoomTest`, which also checks that failing over still stops at the last limit.
